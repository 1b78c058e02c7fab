#include "client/model_sync.h"

#include "codec/stripes.h"
#include "protocol/evaluation.h"
#include "text/chat_encoder.h"

namespace fedlap::sdk {

ModelSync::ModelSync(Context& context, std::shared_ptr<const JobDescriptor> job, const ManifestChain& chain,
                     std::string host_base_path)
    : context_(context), job_(std::move(job)), chain_(chain) {
  check_support(job_->base && job_->base->file, "the native client needs a job on a GGUF file");
  const auto chat_template = std::find_if(job_->assets.begin(), job_->assets.end(), [](const Asset& asset) {
    return asset.file_name == kTemplateAssetName;
  });
  check_support(chat_template != job_->assets.end(),
                "the native client needs a job with a compiled chat template");
  assets_ = {{*chat_template, {}}, {*job_->base->file, {}}};
  for (AssetFile& file : assets_) {
    const std::string name = format_blob_name(file.asset.digest);
    if (context.directory.get_file_size(name))
      file.unverified_paths.push_back(context.directory.get_path(name));
  }
  if (!host_base_path.empty()) assets_[1].unverified_paths.push_back(std::move(host_base_path));
  for (const std::string& name : context.directory.list_files("values-")) files_[name];
}

// Returns whether the assets are verified.
bool ModelSync::advance_assets() {
  for (AssetFile& file : assets_) {
    if (!file.path.empty()) continue;
    if (file.unverified_paths.empty()) {
      if (!download_)
        download_ = create_blob_download(context_, file.asset.digest, file.asset.size_bytes, true);
      if (cleaned_version_ < 0) remove_unused_files(list_targets({}, false));
      if (!download_->advance()) return false;
      download_.reset(), file.path = context_.directory.get_path(format_blob_name(file.asset.digest));
      continue;
    }
    const std::string path = file.unverified_paths.back();
    if (!verification_.valid())
      verification_ = context_.file_worker->start_task(
          [path, digest = file.asset.digest] { verify_file_digest(path, digest); });
    if (!has_finished(verification_)) return false;
    file.unverified_paths.pop_back();
    try {
      verification_.get();
      file.path = path;
    } catch (const Error& error) {
      context_.environment.report_warning(path + " is not the job's " + file.asset.file_name + ": " +
                                          error.what());
      context_.environment.request_wake();
      return false;
    }
  }
  return true;
}

void ModelSync::advance(const std::map<int, Assignment>& assignments, bool is_training) {
  is_training_ = is_training;
  if (!blocks_) {
    if (!advance_assets()) return;
    const auto base = std::make_shared<const ModelFile>(get_files().base_path);
    // The reader also keeps the job alive, for a task that outlasts this object.
    blocks_ = std::make_shared<BlockStore>(
        context_.directory, *job_, [base, job = job_](int block, size_t first_value, Span<uint16_t> values) {
          base->read_values(job->blocks[block], first_value, values);
        });
  }
  if (download_) {
    if (!download_->advance()) return;
    const auto [target, source] = *downloaded_revision_;
    download_.reset(), downloaded_revision_.reset(), cleaned_version_ = -1;
    files_[format_values_name(*job_, target.block, target.revision.checksum)] = {};
    // The block may have been marked again during the download.
    if (source.is_resync && needs_resync(target)) context_.store.finish_resync(target.block);
    context_.environment.report_event("revision_installed",
                                      JsonObject()
                                          .add_member("block", target.block)
                                          .add_member("version", target.revision.version)
                                          .add_member("checksum", target.revision.checksum)
                                          .add_member("is_resync", source.is_resync));
  }
  // A mark from an earlier job may name a block that this one lacks.
  for (const auto& [block, version] : std::map(context_.store.get_record().resync_versions)) {
    if (size_t(block) >= job_->blocks.size()) context_.store.finish_resync(block);
  }
  const std::vector<Target> targets = list_targets(assignments, is_training);
  const auto target =
      std::find_if(targets.begin(), targets.end(), [&](const Target& item) { return is_missing(item); });
  if (target != targets.end()) start_download(*target);
  if (cleaned_version_ != chain_.get_latest_version()) remove_unused_files(targets);
}

// The most recently changed block comes first, because its next change is furthest away.
void ModelSync::append_version(std::vector<Target>& targets, int version) const {
  for (size_t block = 0; block < job_->blocks.size(); ++block)
    targets.push_back({int(block), chain_.get_revision(block, version)});
  std::sort(targets.end() - job_->blocks.size(), targets.end(), [](const Target& left, const Target& right) {
    return std::pair(-left.revision.version, left.block) < std::pair(-right.revision.version, right.block);
  });
}

// Returns the revisions to hold, most urgent first.
std::vector<ModelSync::Target> ModelSync::list_targets(const std::map<int, Assignment>& assignments,
                                                       bool is_training) const {
  const int latest_version = chain_.get_latest_version();
  std::vector<Target> targets;
  for (const auto& [round, assignment] : assignments) append_version(targets, job_->get_base_version(round));
  append_version(targets, latest_version);
  if (!is_training || latest_version == job_->rounds) return targets;
  if (job_->comparison) {
    for (const Digest& checksum : job_->comparison->baseline_blocks) {
      targets.push_back({int(&checksum - job_->comparison->baseline_blocks.data()), {0, checksum, "", 0}});
    }
    return targets;
  }
  append_version(targets, job_->get_base_version(latest_version + 1));
  std::set<EvaluationKind> kinds;
  for (int round = latest_version + 1; round <= job_->rounds && kinds.size() < 2; ++round) {
    const std::optional<Evaluation> evaluation = find_measured_evaluation(*job_, round);
    if (evaluation && kinds.insert(evaluation->kind).second &&
        evaluation->reference_version <= latest_version) {
      append_version(targets, evaluation->reference_version);
    }
  }
  return targets;
}

bool ModelSync::has_revision(int block, const Digest& checksum) const {
  return checksum == job_->base->blocks[block] || files_.count(format_values_name(*job_, block, checksum));
}

// An update can be stale before its round is announced. The last version of a job may precede that round.
bool ModelSync::needs_resync(const Target& target) const {
  const std::map<int, int>& versions = context_.store.get_record().resync_versions;
  const auto mark = versions.find(target.block);
  return mark != versions.end() && (target.revision.version >= mark->second || !is_training_);
}

bool ModelSync::is_missing(const Target& target) const {
  return needs_resync(target) || !has_revision(target.block, target.revision.checksum);
}

ModelSync::Source ModelSync::choose_source(const Target& target) const {
  const auto& [block, revision] = target;
  const int stripe_count = count_stored_stripes(*job_);
  const uint64_t size_bytes = count_values(job_->blocks[block].parameter_count, stripe_count) * 11 / 8;
  const std::string path = "/v1/revisions/" + revision.checksum + "/";
  const Digest& base_checksum = job_->base->blocks[block];
  const bool is_resync = needs_resync(target);
  if (!is_resync && revision.version > 0) {
    const Digest& previous_checksum = chain_.get_revision(block, revision.version - 1).checksum;
    if (has_revision(block, previous_checksum))
      return {"/v1/blobs/" + revision.patch, previous_checksum, revision.patch_size_bytes, false};
    const std::vector<Revision>& revisions = chain_.list_revisions(block);
    for (auto other = revisions.rbegin(); other->version > 0; ++other) {
      if (has_revision(block, other->checksum))
        return {path + other->checksum, other->checksum, size_bytes / 2, false};
    }
  }
  return {path + (stripe_count < kStripeCount ? "stripes-" + std::to_string(stripe_count) : "full"),
          base_checksum, size_bytes, is_resync};
}

void ModelSync::start_download(const Target& target) {
  const Source source = choose_source(target);
  open_revision(target.block, source.checksum);  // A damaged source must not be blamed on the download.
  downloaded_revision_ = {target, source};
  download_ = std::make_unique<Download>(
      context_, source.path, compute_max_patch_size(job_->blocks[target.block].parameter_count), false,
      [&directory = context_.directory, blocks = blocks_, target, source](const std::string& name) {
        blocks->install_patch(target.block, source.checksum, target.revision.checksum,
                              MappedFile(directory.get_path(name)).get_bytes());
      });
  context_.environment.request_wake();
}

// No install is running.
void ModelSync::remove_unused_files(const std::vector<Target>& targets) {
  std::set<std::string> kept_names;
  for (const auto& [block, revision] : targets) {
    kept_names.insert(format_values_name(*job_, block, revision.checksum));
    if (!has_revision(block, revision.checksum))
      kept_names.insert(format_values_name(*job_, block, choose_source({block, revision}).checksum));
  }
  for (auto file = files_.begin(); file != files_.end();)
    file = kept_names.count(file->first) ? std::next(file) : files_.erase(file);
  for (const AssetFile& file : assets_) {
    kept_names.insert(
        {format_blob_name(file.asset.digest), format_download_name("/v1/blobs/" + file.asset.digest)});
  }
  if (download_) kept_names.insert(download_->get_file_name());
  context_.store.remove_unused_files(kept_names);
  cleaned_version_ = chain_.get_latest_version();
}

uint64_t ModelSync::count_missing_bytes() const {
  uint64_t size_bytes = 0;
  for (const AssetFile& file : assets_)
    size_bytes += file.path.empty() && file.unverified_paths.empty() ? file.asset.size_bytes : 0;
  uint64_t received_bytes = download_ && !downloaded_revision_ ? download_->count_received_bytes() : 0;
  for (const Target& target : list_targets({}, job_->comparison.has_value())) {
    if (!is_missing(target)) continue;
    const Source source = choose_source(target);
    size_bytes += source.size_bytes;
    if (downloaded_revision_ && downloaded_revision_->second.path == source.path)
      received_bytes = std::min(download_->count_received_bytes(), source.size_bytes - 1);
  }
  return size_bytes - std::min(received_bytes, size_bytes);
}

bool ModelSync::has_version(int version) const {
  for (size_t block = 0; block < job_->blocks.size(); ++block) {
    if (!has_revision(block, chain_.get_revision(block, version).checksum)) return false;
  }
  return blocks_ && context_.store.get_record().resync_versions.empty();
}

bool ModelSync::can_start_round(int round) const {
  return has_version(job_->get_base_version(round)) && !(job_->comparison && count_missing_bytes());
}

BlockRevision ModelSync::open_revision(int block, const Digest& checksum) {
  const auto file = files_.find(format_values_name(*job_, block, checksum));
  if (file == files_.end()) return {checksum, {}};
  if (!file->second.file) file->second = blocks_->open_values(block, checksum);
  return {checksum, file->second};
}

std::vector<BlockRevision> ModelSync::open_version(int version) {
  std::vector<BlockRevision> blocks;
  for (size_t block = 0; block < job_->blocks.size(); ++block)
    blocks.push_back(open_revision(block, chain_.get_revision(block, version).checksum));
  return blocks;
}

std::optional<std::map<int, BlockRevision>> ModelSync::open_reference(int round) {
  const std::optional<Evaluation> evaluation = find_measured_evaluation(*job_, round);
  if (!evaluation) return std::nullopt;
  // The oldest later version replaces a missing recent reference.
  const int base_version = job_->get_base_version(round);
  const int stop_version = evaluation->kind == EvaluationKind::kRecent ? base_version : 1;
  int version = evaluation->reference_version;
  while (version < stop_version && !has_version(version)) ++version;
  if (version >= stop_version) return std::nullopt;
  std::map<int, BlockRevision> blocks;
  for (size_t block = 0; block < job_->blocks.size(); ++block) {
    const Digest& checksum = job_->comparison ? job_->comparison->baseline_blocks[block]
                                              : chain_.get_revision(block, version).checksum;
    if (checksum != chain_.get_revision(block, base_version).checksum)
      blocks[block] = open_revision(block, checksum);
  }
  return blocks;
}

}  // namespace fedlap::sdk
