#include "store/store.h"

#include <nlohmann/json.hpp>

namespace fedlap::sdk {
namespace {

using nlohmann::json;

constexpr int kFileFormat = 1;
const std::string kRecordName = "client-record", kLedgerName = "privacy-ledger";

void write_document(Directory& directory, const std::string& name, json document) {
  document["format_version"] = kFileFormat;
  directory.write_checked_file(name, view_bytes(document.dump()));
}

// Returns null for an absent file, and nothing for a damaged one.
std::optional<JsonView> read_document(const Directory& directory, const std::string& name) try {
  const std::optional<Bytes> bytes = directory.read_checked_file(name);
  const JsonView document = JsonView::parse_text(bytes ? view_text(*bytes) : "null", name);
  check_support(document["format_version"].get_integer_or(kFileFormat) == kFileFormat, name,
                " is from a later release");
  return document;
} catch (const Error& error) {
  if (error.code != ErrorCode::kIntegrity) throw;
  return std::nullopt;
}

json encode_ledger(const Ledger& ledger) {
  json jobs = json::object();
  for (const auto& [digest, charges] : ledger.jobs) {
    json& job = jobs[digest] = {
        {"account", charges.account}, {"cluster_id", charges.cluster_id}, {"stop_day", charges.stop_day}};
    for (const Period& period : charges.periods) job["periods"].push_back(period.name);
    for (const auto& [round, cost] : charges.round_costs)
      job["rounds"].push_back({{"round", round}, {"cost", cost}});
  }
  return {{"jobs", jobs}};
}

Ledger parse_ledger(const JsonView& document) {
  Ledger ledger;
  for (const Digest& digest : document["jobs"].list_keys()) {
    const JsonView job = document["jobs"][digest];
    JobCharges& charges = ledger.jobs[digest];
    charges.account = job["account"].get_string(), charges.cluster_id = job["cluster_id"].get_string();
    charges.stop_day = job["stop_day"].get_integer(0, INT32_MAX);
    for (const JsonView& name : job["periods"].list_items())
      charges.periods.push_back(parse_period(name.get_string()));
    for (const JsonView& item : job["rounds"].list_items()) {
      charges.round_costs[item["round"].get_integer(1, INT32_MAX)] = item["cost"].get_number(0, INFINITY);
    }
  }
  return ledger;
}

json encode_record(const ClientRecord& record) {
  json document = {{"descriptor_digest", record.descriptor_digest},
                   {"contributed_round_count", record.contributed_round_count}};
  for (const auto& [block, version] : record.resync_versions)
    document["resyncs"].push_back({{"block", block}, {"version", version}});
  if (const auto& position = record.position) {
    document["position"] = {{"cluster_id", position->cluster_id},
                            {"lineage_id", position->lineage_id},
                            {"epoch", position->epoch},
                            {"sequence", position->sequence}};
  }
  for (const PendingUpdate& update : record.updates) {
    document["updates"].push_back({{"round", update.round},
                                   {"block", update.block},
                                   {"digest", update.digest},
                                   {"ticket", update.ticket},
                                   {"credential_digest", update.credential_digest},
                                   {"is_sent", update.is_sent}});
  }
  return document;
}

ClientRecord parse_record(const JsonView& document) {
  ClientRecord record;
  if (!document["position"].is_null()) record.position = parse_position(document["position"]);
  if (!document["descriptor_digest"].get_string().empty())
    record.descriptor_digest = document["descriptor_digest"].get_hex();
  record.contributed_round_count = document["contributed_round_count"].get_integer(0, INT32_MAX);
  for (const JsonView& item : document["resyncs"].list_items()) {
    record.resync_versions[item["block"].get_integer(0, INT32_MAX)] =
        item["version"].get_integer(0, INT32_MAX);
  }
  for (const JsonView& update : document["updates"].list_items()) {
    record.updates.push_back({int(update["round"].get_integer(1, INT32_MAX)),
                              int(update["block"].get_integer(0, INT32_MAX)), update["digest"].get_hex(),
                              parse_header_value(update["ticket"]), update["credential_digest"].get_string(),
                              update["is_sent"].get_boolean()});
  }
  return record;
}

auto find_update(ClientRecord& record, const Digest& digest) {
  const auto update = std::find_if(record.updates.begin(), record.updates.end(),
                                   [&](const PendingUpdate& item) { return item.digest == digest; });
  check_input(update != record.updates.end(), "the update ", digest, " is not pending");
  return update;
}

void append_entry(std::string& log, std::string_view text) {
  const uint32_t size_bytes = text.size();
  log.append(reinterpret_cast<const char*>(&size_bytes), sizeof size_bytes)
      .append(text)
      .append(view_text(compute_blake3(view_bytes(text))));
}

}  // namespace

Store::Store(Directory& directory) : directory_(directory) {
  const std::optional<JsonView> ledger = read_document(directory, kLedgerName),
                                record = read_document(directory, kRecordName);
  ledger_ = ledger ? parse_ledger(*ledger) : Ledger{{}, true};
  if (record && !record->is_null()) {
    record_ = parse_record(*record);
    return;
  }
  // A lost record may have listed an update that was stale.
  for (const std::string& name : directory.list_files("values-")) directory.remove_file(name);
  directory.sync_entries();
}

void Store::save_record(ClientRecord record) {
  write_document(directory_, kRecordName, encode_record(record));
  record_ = std::move(record);
}

void Store::save_position(const Position& position) {
  ClientRecord record = record_;
  record.position = position;
  save_record(record);
}

void Store::switch_job(const Digest& descriptor_digest) {
  ClientRecord record{record_.position, descriptor_digest, 0, {}, {}};
  for (const auto& [block, version] : record_.resync_versions) record.resync_versions[block] = 0;
  for (const PendingUpdate& update : record_.updates) {
    if (update.is_sent) record.resync_versions[update.block] = 0;
  }
  save_record(record);
}

// The log has each manifest's size, text and BLAKE3. The last one has no successor that would verify it.
void Store::load_manifests(ManifestChain& chain) {
  const Bytes log = directory_.read_file(get_manifests_name()).value_or(Bytes());
  ByteReader reader(log);
  size_t valid_size_bytes = 0;
  try {
    for (; reader.count_remaining_bytes(); valid_size_bytes = reader.get_offset()) {
      const uint32_t size_bytes = reader.read_value<uint32_t>();
      chain.append_manifest(view_text(
          verify_checked_bytes(reader.read_bytes(uint64_t(size_bytes) + sizeof(Hash)), "manifests")));
    }
  } catch (const Error&) {
    directory_.replace_file(get_manifests_name(), {log.data(), valid_size_bytes});
  }
}

void Store::append_manifests(ManifestChain& chain, const std::vector<std::string>& texts) {
  if (texts.empty()) return;
  ManifestChain longer_chain = chain;
  std::string log;
  for (const std::string& text : texts) {
    longer_chain.append_manifest(text);
    append_entry(log, text);
  }
  directory_.append_file(get_manifests_name(), view_bytes(log));
  directory_.sync_file(get_manifests_name());
  if (chain.get_latest_version() < 0) directory_.sync_entries();
  chain = std::move(longer_chain);
}

uint32_t Store::charge_round(Budget& budget, int round, int today) {
  const uint32_t norm_factor = budget.charge_round(round, today);
  // A repeated round is written too: the earlier write may have failed.
  write_document(directory_, kLedgerName, encode_ledger(ledger_));
  saved_charges_.emplace(record_.descriptor_digest, round);
  return norm_factor;
}

void Store::add_update(const JobDescriptor& job, const PendingUpdate& update, ByteView bytes) {
  check_input(job.digest == record_.descriptor_digest &&
                  (!job.is_private() || saved_charges_.count({job.digest, update.round})),
              "round ", update.round, " is not of the current job, or is not paid for");
  directory_.replace_file(format_update_name(update.digest), bytes);
  ClientRecord record = record_;
  record.updates.insert(std::find_if(record.updates.begin(), record.updates.end(),
                                     [&](const PendingUpdate& item) { return item.round > update.round; }),
                        update);
  save_record(record);
}

void Store::mark_update_sent(const Digest& digest) {
  ClientRecord record = record_;
  if (!std::exchange(find_update(record, digest)->is_sent, true)) save_record(record);
}

void Store::drop_update(const Digest& digest, UpdateOutcome outcome) {
  const std::string name = format_update_name(digest);  // `digest` may be part of the record.
  ClientRecord record = record_;
  const auto update = find_update(record, digest);
  if (outcome == UpdateOutcome::kStale) {
    int& version = record.resync_versions[update->block];
    version = std::max(version, update->round);
  }
  record.contributed_round_count += outcome == UpdateOutcome::kDelivered;
  record.updates.erase(update);
  save_record(record);
  directory_.remove_file(name);
}

void Store::finish_resync(int block) {
  ClientRecord record = record_;
  if (record.resync_versions.erase(block)) save_record(record);
}

void Store::remove_unused_files(std::set<std::string> kept_names) {
  kept_names.insert({get_manifests_name(), format_blob_name(record_.descriptor_digest)});
  for (const PendingUpdate& update : record_.updates) kept_names.insert(format_update_name(update.digest));
  for (const char* prefix : {"values-", "blob-", "update-", "manifests-", "download-"}) {
    for (const std::string& name : directory_.list_files(prefix)) {
      if (!kept_names.count(name)) directory_.remove_file(name);
    }
  }
}

}  // namespace fedlap::sdk
