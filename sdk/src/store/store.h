// What a client must remember across a kill or a power loss. Each change is durable when its call returns.
//
// A round's cost is durable before its update exists, and an update is marked as sent before its first byte
// leaves. The write that drops a stale update also marks its block for a resync.
#pragma once

#include <set>

#include "privacy/budget.h"
#include "protocol/manifest.h"
#include "protocol/messages.h"
#include "store/directory.h"

namespace fedlap::sdk {

struct PendingUpdate {
  int round, block;
  Digest digest;
  std::string ticket;
  Digest credential_digest;
  bool is_sent = false;  // A server may have a part of it.
};

enum class UpdateOutcome { kDelivered, kDiscarded, kStale };

struct ClientRecord {
  std::optional<Position> position;
  Digest descriptor_digest;  // Of the current job, or empty.
  int contributed_round_count = 0;
  // Before the next round, each of these blocks needs a patch without a source, of at least this version.
  std::map<int, int> resync_versions;
  std::vector<PendingUpdate> updates;  // Of the current job, in ascending rounds.
};

inline std::string format_blob_name(const Digest& digest) {
  return "blob-" + digest;
}

inline std::string format_update_name(const Digest& digest) {
  return "update-" + digest;
}

class Store {
 public:
  // Without a readable record, it resyncs every block. Without a readable ledger, every budget is spent.
  explicit Store(Directory& directory);

  const ClientRecord& get_record() const { return record_; }
  Ledger& get_ledger() { return ledger_; }

  void save_position(const Position& position);
  // Drops the updates of the previous job, and marks the blocks of those that were sent.
  void switch_job(const Digest& descriptor_digest);

  // Both take the chain of the current job. load_manifests stops at the first damaged one.
  void load_manifests(ManifestChain& chain);
  void append_manifests(ManifestChain& chain, const std::vector<std::string>& texts);

  // `budget` is on get_ledger(). Returns the round's norm_factor.
  uint32_t charge_round(Budget& budget, int round, int today);
  // In a private job, charge_round must have returned for the update's round.
  void add_update(const JobDescriptor& job, const PendingUpdate& update, ByteView bytes);
  void mark_update_sent(const Digest& digest);
  void drop_update(const Digest& digest, UpdateOutcome outcome);
  void finish_resync(int block);

  // Removes the client's other files, except for the record, the ledger, and the current job's descriptor,
  // manifests and updates. Files that the client has not written stay.
  void remove_unused_files(std::set<std::string> kept_names);

 private:
  void save_record(ClientRecord record);
  std::string get_manifests_name() const { return "manifests-" + record_.descriptor_digest; }

  Directory& directory_;
  ClientRecord record_;
  Ledger ledger_;
  std::set<std::pair<Digest, int>> saved_charges_;  // The descriptors and rounds of this process's charges.
};

}  // namespace fedlap::sdk
