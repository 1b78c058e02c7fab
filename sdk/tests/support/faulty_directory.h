// A directory that fails at a chosen operation, and that can lose whatever has not been synced.
#pragma once

#include <map>
#include <memory>
#include <random>

#include "store/directory.h"

namespace fedlap::sdk {

struct Killed {};

class FaultyDirectory : public Directory {
 public:
  // The files that exist count as durable. Operation number kill_index throws Killed, as do all later ones.
  FaultyDirectory(const std::string& path, int kill_index) : Directory(path), remaining_count_(kill_index) {
    for (const std::string& name : list_files("")) {
      const Bytes content = *read_file(name);
      entries_[name] = std::make_shared<File>(File{content, content.size()});
    }
    synced_entries_ = entries_;
  }

  void append_file(const std::string& name, ByteView bytes) override {
    if (remaining_count_ == 0) bytes = bytes.subspan(0, bytes.size() / 2);
    if (remaining_count_ >= 0) {
      if (!entries_[name]) change_entries({{name, std::make_shared<File>()}});
      entries_[name]->content.insert(entries_[name]->content.end(), bytes.begin(), bytes.end());
      Directory::append_file(name, bytes);
    }
    count_operation();
  }

  void sync_file(const std::string& name) override {
    count_operation();
    entries_.at(name)->synced_size_bytes = entries_.at(name)->content.size();
  }

  void rename_file(const std::string& name, const std::string& new_name) override {
    count_operation();
    change_entries({{name, nullptr}, {new_name, entries_.at(name)}});
    Directory::rename_file(name, new_name);
  }

  void remove_file(const std::string& name) override {
    count_operation();
    change_entries({{name, nullptr}});
    Directory::remove_file(name);
  }

  void sync_entries() override {
    count_operation();
    synced_entries_ = entries_, unsynced_changes_.clear();
  }

  // Seed 0 loses all unsynced changes of the entries, seed 1 none, and any other a random subset.
  // Unsynced bytes are lost, or become zeros.
  void lose_power(int seed) {
    std::mt19937 generator(seed);
    Entries entries = synced_entries_;
    for (const Entries& change : unsynced_changes_) {
      if (seed == 0 || (seed > 1 && generator() % 2)) continue;
      for (const auto& [name, file] : change) entries[name] = file;
    }
    for (const std::string& name : list_files("")) Directory::remove_file(name);
    for (const auto& [name, file] : entries) {
      if (!file) continue;
      Bytes content(file->content.begin(), file->content.begin() + file->synced_size_bytes);
      if (generator() % 2) content.resize(file->content.size());
      Directory::append_file(name, content);
    }
  }

 private:
  struct File {
    Bytes content;
    size_t synced_size_bytes = 0;
  };
  using Entries = std::map<std::string, std::shared_ptr<File>>;

  void count_operation() {
    if (remaining_count_-- <= 0) throw Killed();
  }

  void change_entries(const Entries& change) {
    for (const auto& [name, file] : change) entries_[name] = file;
    unsynced_changes_.push_back(change);
  }

  int64_t remaining_count_;
  Entries entries_, synced_entries_;
  std::vector<Entries> unsynced_changes_;
};

}  // namespace fedlap::sdk
