#include "protocol/manifest.h"

#include "codec/patch.h"
#include "common/json.h"

namespace fedlap::sdk {

void ManifestChain::append_manifest(std::string_view text) {
  const int version = digests_.size();
  const JsonView manifest = JsonView::parse_text(text, "manifest " + std::to_string(version));
  const std::string& name = manifest.get_path();
  check_input(version <= job_->rounds, name, " follows the job's last round");
  manifest["format_version"].get_integer_or(1, 1, 1);
  manifest["version"].get_integer(version, version);
  check_input(manifest["job_id"].get_string() == job_->job_id, name, " is of another job");
  check_input(manifest["parent"].get_hex() == (version ? digests_.back() : job_->digest), name,
              " has another parent");

  const JsonView change = manifest["change"];
  check_input(change.is_null() == (version == 0 || job_->comparison), name,
              change.is_null() ? " lacks a change" : " must have no change");
  const int changed_block = change.is_null() ? -1 : job_->get_block(version);
  if (!change.is_null()) change["block"].get_integer(changed_block, changed_block);

  const std::vector<JsonView> checksums = manifest["blocks"].list_items();
  check_input(checksums.size() == revisions_.size(), name, " must have ", revisions_.size(), " checksums");
  for (size_t block = 0; block < checksums.size(); ++block) {
    const Digest& checksum = checksums[block].get_hex();
    check_input(version == 0 || int(block) == changed_block || checksum == revisions_[block].back().checksum,
                name, " changes block ", block);
  }
  if (!change.is_null()) {
    const int64_t max_size_bytes = compute_max_patch_size(job_->blocks[changed_block].parameter_count);
    const uint64_t size_bytes = change["patch_size_bytes"].get_integer(0, max_size_bytes);
    const Digest patch = change["patch"].get_hex();
    revisions_[changed_block].push_back({version, checksums[changed_block].get_hex(), patch, size_bytes});
  }
  for (size_t block = 0; version == 0 && block < checksums.size(); ++block) {
    revisions_[block].push_back({0, checksums[block].get_hex(), "", 0});
  }
  digests_.push_back(compute_digest(view_bytes(text)));
}

const Digest& ManifestChain::get_digest(int version) const {
  check_input(version >= 0 && version <= get_latest_version(), "version ", version, " has no manifest");
  return digests_[version];
}

const Revision& ManifestChain::get_revision(int block, int version) const {
  get_digest(version);
  const std::vector<Revision>& revisions = revisions_.at(block);
  return *std::find_if(revisions.rbegin(), revisions.rend(),
                       [&](const Revision& revision) { return revision.version <= version; });
}

}  // namespace fedlap::sdk
