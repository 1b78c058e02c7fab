#include <nlohmann/json.hpp>

#include "codec/stripes.h"
#include "store/block_store.h"
#include "store/store.h"
#include "support/faulty_directory.h"
#include "support/vectors.h"

namespace fedlap::sdk {
namespace {

using nlohmann::json;
using Block = std::vector<uint16_t>;

constexpr int kTrainedStripeCount = 60, kBlockCount = 3, kLastRound = 5, kStaleRound = 4;

// A private job, and the servers' copy of its versions.
struct Service {
  explicit Service(size_t parameter_count) {
    json document = json::parse(read_test_file(get_vector_path("privacy.json")))["descriptor"];
    std::vector<Block> blocks;
    for (json& layout : document["layout"]["blocks"]) {
      layout["parameter_count"] = layout["tensors"][0]["shape"][0] = parameter_count;
      blocks.emplace_back(parameter_count);
      std::generate(blocks.back().begin(), blocks.back().end(), std::mt19937(blocks.size()));
      document["layout"]["base"]["blocks"].push_back(compute_digest(view_bytes(blocks.back())));
    }
    document["layout"]["base"]["stripe_count"] = 0, document["masking"]["max_stripes"] = kTrainedStripeCount;
    job = parse_descriptor(descriptor = document.dump());
    json manifest = {{"job_id", job.job_id}, {"parent", job.digest}, {"blocks", job.base->blocks}};
    for (int version = 0; version <= kLastRound; ++version) {
      if (version) {
        const int block = job.get_block(version);
        visit_runs(0, parameter_count, kTrainedStripeCount,
                   [&](size_t offset, size_t, int) { ++blocks[block][offset]; });
        manifest["blocks"][block] = compute_digest(view_bytes(blocks[block]));
        manifest["change"] = {{"block", block}, {"patch", job.digest}, {"patch_size_bytes", 1}};
      }
      manifest["version"] = version;
      manifests.push_back(manifest.dump()), versions.push_back(blocks);
      manifest["parent"] = compute_digest(view_bytes(manifests.back()));
    }
  }

  // Its frames are raw.
  std::string create_patch(int block, int version, bool has_source,
                           int stripe_count = kTrainedStripeCount) const {
    const Block& values = versions[version][block];
    std::string patch = {'F', 'L', 'P', 'A', 3, 7, has_source, char(stripe_count)};
    patch += view_text(view_bytes(std::array{uint32_t(values.size())}));
    for (size_t start = 0; start < values.size(); start += kChunkSize) {
      Block trained;
      gather_values<uint16_t>({&values[start], std::min(kChunkSize, values.size() - start)}, start,
                              stripe_count, trained);
      patch.append(view_text(view_bytes(std::array{uint32_t(2 * trained.size())})))
          .append(view_text(view_bytes(trained)));
    }
    return patch;
  }

  BlockStore open_blocks(Directory& directory) const {
    return {directory, job, [this](int block, size_t first_value, Span<uint16_t> values) {
              std::copy_n(&versions[0][block][first_value], values.size(), values.data());
            }};
  }

  Digest get_checksum(int block, int version) const {
    return compute_digest(view_bytes(versions[version][block]));
  }

  bool has_revision(const Directory& directory, int block, int version) const {
    return directory.get_file_size(format_values_name(job, block, get_checksum(block, version))).has_value();
  }

  Digest rebuild_block(Directory& directory, int block, int version) const {
    Block values = versions[0][block];
    scatter_values<uint16_t>(open_blocks(directory).open_values(block, get_checksum(block, version)).values,
                             0, kTrainedStripeCount, values);
    return compute_digest(view_bytes(values));
  }

  std::string descriptor;
  JobDescriptor job;
  std::vector<std::string> manifests;
  std::vector<std::vector<Block>> versions;
  Policy policy = parse_policy(JsonView::parse_text("{}", "privacy"));
};

// What the servers have seen of the client.
struct History {
  std::map<int, uint32_t> norm_factors;
  std::map<int, double> costs;
  int answered_round = 0, sequence = 0, version = -1;
  bool is_resync_due = false;
};

// The position's sequence is the latest round that has started, and its epoch is 2 once that has an update.
int find_next_round(const ClientRecord& record) {
  const Position position = record.position.value_or(Position{"", "", 2, 0});
  return position.sequence + (position.epoch == 2 && record.updates.empty());
}

// Continues from whatever the directory holds.
void run_client(const Service& service, Directory& directory, History& history) {
  const JobDescriptor& job = service.job;
  Store store(directory);
  if (store.get_record().descriptor_digest.empty()) {
    directory.replace_file(format_blob_name(job.digest), view_bytes(service.descriptor));
    store.switch_job(job.digest);
  }
  ManifestChain chain(job);
  store.load_manifests(chain);
  BlockStore blocks = service.open_blocks(directory);
  Budget budget(job, service.policy, "", store.get_ledger());
  for (int round = find_next_round(store.get_record()); round <= kLastRound; ++round) {
    if (store.get_record().updates.empty()) store.save_position({"cluster", "lineage", 1, round});
    history.sequence = round;
    store.append_manifests(chain,
                           {service.manifests.begin() + std::min(chain.get_latest_version() + 1, round),
                            service.manifests.begin() + round});
    history.version = chain.get_latest_version();
    if (store.get_record().updates.empty()) {
      std::set<std::string> kept_names;
      for (int block = 0; block < kBlockCount; ++block) {
        const Revision& revision = chain.get_revision(block, round - 1);
        kept_names.insert(format_values_name(job, block, revision.checksum));
        const bool is_marked = store.get_record().resync_versions.count(block);
        if (!is_marked && (revision.version == 0 || service.has_revision(directory, block, round - 1)))
          continue;
        const Digest source = service.get_checksum(block, is_marked ? 0 : revision.version - 1);
        blocks.install_patch(block, source, revision.checksum,
                             view_bytes(service.create_patch(block, round - 1, !is_marked)));
        if (is_marked) history.is_resync_due = false;
        store.finish_resync(block);
      }
      REQUIRE(!history.is_resync_due);
      store.remove_unused_files(kept_names);
      const std::string bytes = std::to_string(store.charge_round(budget, round, 1));
      store.add_update(job, {round, job.get_block(round), compute_digest(view_bytes(bytes)), "ticket", ""},
                       view_bytes(bytes));
    }
    const PendingUpdate update = store.get_record().updates.at(0);
    store.save_position({"cluster", "lineage", 2, round});
    store.mark_update_sent(update.digest);
    const Bytes bytes = directory.read_file(format_update_name(update.digest)).value();
    REQUIRE(compute_digest(bytes) == update.digest);
    const uint32_t norm_factor = std::stoi(std::string(view_text(bytes)));
    REQUIRE(history.norm_factors.emplace(round, norm_factor).first->second == norm_factor);
    history.costs.emplace(round, budget.get_round_costs().at(round));
    if (round == kStaleRound) history.is_resync_due = true;
    store.drop_update(update.digest,
                      round == kStaleRound ? UpdateOutcome::kStale : UpdateOutcome::kDelivered);
    history.answered_round = round;
  }
}

// Returns whether the client was killed.
bool run_until_kill(const Service& service, const std::string& path, History& history, int kill_index,
                    int power_loss_seed) {
  FaultyDirectory directory(path, kill_index);
  try {
    run_client(service, directory, history);
    return false;
  } catch (const Killed&) {
    if (power_loss_seed >= 0) directory.lose_power(power_loss_seed);
    return true;
  }
}

void check_directory(const Service& service, const std::string& path, const History& history) {
  FaultyDirectory directory(path, INT32_MAX);
  Store store(directory);
  const ClientRecord& record = store.get_record();
  REQUIRE(!store.get_ledger().is_lost);
  const Budget budget(service.job, service.policy, "", store.get_ledger());
  for (const auto& [round, cost] : history.costs) {
    REQUIRE(budget.get_round_costs().count(round));
    REQUIRE(budget.get_round_costs().at(round) == cost);
    REQUIRE((round < find_next_round(record) || record.updates.at(0).is_sent));
  }
  REQUIRE(find_next_round(record) > history.answered_round);
  if (history.is_resync_due) REQUIRE(record.resync_versions.size() + record.updates.size() == 1);
  REQUIRE(record.position.value_or(Position()).sequence >= history.sequence);
  ManifestChain chain(service.job);
  store.load_manifests(chain);
  REQUIRE(chain.get_latest_version() >= history.version);
  for (int version = 0; version <= kLastRound; ++version) {
    for (int block = 0; block < kBlockCount; ++block) {
      if (!service.has_revision(directory, block, version)) continue;
      REQUIRE(service.rebuild_block(directory, block, version) == service.get_checksum(block, version));
    }
  }
}

TEST_CASE("a kill or a power loss at any operation loses no charge and leaves only valid blocks") {
  const Service service(1000);
  int kill_count = 0;
  for (int power_loss_seed = -1; power_loss_seed < 3; ++power_loss_seed) {
    for (int kill_index = 0;; ++kill_index, ++kill_count) {
      CAPTURE(power_loss_seed);
      CAPTURE(kill_index);
      const TemporaryDirectory temporary;
      History history;
      if (!run_until_kill(service, temporary.path, history, kill_index,
                          power_loss_seed < 2 ? power_loss_seed : kill_index + 2))
        break;
      check_directory(service, temporary.path, history);
      // The second run is killed too, while it recovers.
      run_until_kill(service, temporary.path, history, kill_index % 23, kill_index);
      check_directory(service, temporary.path, history);
    }
  }
  CHECK(kill_count > 800);
}

TEST_CASE("a client that is killed again and again finishes") {
  const Service service(1000);
  const TemporaryDirectory temporary;
  History history;
  std::mt19937 generator(1);
  for (int count = 0; run_until_kill(service, temporary.path, history, generator() % 40, count); ++count)
    REQUIRE(count < 200);
  CHECK(history.costs.size() == kLastRound);
  check_directory(service, temporary.path, history);
}

TEST_CASE("a wrong patch or base stores nothing and a damaged file is removed") {
  Service service(kChunkSize + 1000);
  const TemporaryDirectory temporary;
  Directory directory(temporary.path + "/client");
  CHECK(catch_error_code([&] { Directory other(temporary.path + "/client"); }) == ErrorCode::kStorage);
  BlockStore blocks = service.open_blocks(directory);
  const int block = service.job.get_block(1);
  const Digest old = service.get_checksum(block, 0), next = service.get_checksum(block, 1);
  const auto install_patch = [&](const Digest& source, const std::string& patch) {
    return catch_error_code([&] { blocks.install_patch(block, source, next, view_bytes(patch)); });
  };
  CHECK(install_patch(old, service.create_patch(block, 4, false)) == ErrorCode::kIntegrity);
  CHECK(install_patch(old, service.create_patch(block, 1, false, kTrainedStripeCount + 1)) ==
        ErrorCode::kInvalidInput);
  const std::string patch = service.create_patch(block, 1, true);
  service.versions[0][block][64] ^= 1;  // It is in stripe 159.
  CHECK(install_patch(old, patch) == ErrorCode::kIntegrity);
  service.versions[0][block][64] ^= 1;
  CHECK(directory.list_files("").empty());
  CHECK(install_patch(old, patch) == std::nullopt);
  CHECK(service.rebuild_block(directory, block, 1) == next);
  directory.append_file(format_values_name(service.job, block, next), Bytes(2));
  CHECK(install_patch(next, patch) == ErrorCode::kIntegrity);
  CHECK(!service.has_revision(directory, block, 1));
}

TEST_CASE("a damaged ledger spends every budget and a damaged record resyncs every block") {
  const Service service(1000);
  const TemporaryDirectory temporary;
  Directory directory(temporary.path);
  History history;
  directory.replace_file("notes.txt", Bytes(1));
  run_client(service, directory, history);
  const auto damage_file = [&](const std::string& name) {
    Bytes bytes = directory.read_file(name).value();
    bytes[bytes.size() / 2] ^= 1;
    directory.replace_file(name, bytes);
  };
  damage_file("manifests-" + service.job.digest);
  for (int count = 0; count < 2; ++count) {
    ManifestChain chain(service.job);
    Store store(directory);
    store.load_manifests(chain);
    CHECK(chain.get_latest_version() == 1 + count);
    store.append_manifests(chain, {service.manifests[2 + count]});
  }
  CHECK(directory.list_files("values-").size() == kBlockCount);
  damage_file("client-record");
  CHECK(Store(directory).get_ledger().jobs.size() == 1);
  CHECK(directory.list_files("values-").empty());
  damage_file("privacy-ledger");
  Store store(directory);
  store.switch_job(service.job.digest);
  Budget budget(service.job, service.policy, "", store.get_ledger());
  CHECK(catch_error_code([&] { store.charge_round(budget, 6, 1); }) == ErrorCode::kInvalidInput);
  CHECK(catch_error_code([&] { store.add_update(service.job, {6, 0, service.job.digest, "", ""}, {}); }) ==
        ErrorCode::kInvalidInput);
  store.remove_unused_files({});
  CHECK(directory.read_file("notes.txt"));
  CHECK(Store(directory).get_ledger().is_lost);
}

TEST_CASE("the parsers of stored files survive fuzzing") {
  const Service service(1000);
  const TemporaryDirectory temporary;
  History history;
  for (int index = 0; history.costs.empty(); ++index)
    run_until_kill(service, temporary.path, history, index, -1);
  FaultyDirectory directory(temporary.path, INT32_MAX);
  for (const std::string name : {"client-record", "privacy-ledger"}) {
    const Bytes content = directory.read_checked_file(name).value();
    fuzz_parser(content, 500, [&](ByteView input) {
      directory.write_checked_file(name, input);
      Store store(directory);
      Budget(service.job, service.policy, "", store.get_ledger()).can_afford(1);
    });
    directory.write_checked_file(name, content);
  }
  Store store(directory);
  const std::string name = "manifests-" + service.job.digest;
  fuzz_parser(directory.read_file(name).value(), 300, [&](ByteView input) {
    directory.replace_file(name, input);
    ManifestChain chain(service.job);
    store.load_manifests(chain);
    REQUIRE(chain.get_digest(0) == compute_digest(view_bytes(service.manifests[0])));
  });
}

}  // namespace
}  // namespace fedlap::sdk
