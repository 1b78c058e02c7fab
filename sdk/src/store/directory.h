// The client's directory, which has no subdirectories. A failed operation throws kStorage.
#pragma once

#include <optional>
#include <string>

#include "common/bytes.h"

namespace fedlap::sdk {

class Directory {
 public:
  // Creates the directory if it is absent, and locks it against other clients.
  explicit Directory(const std::string& path);
  Directory(const Directory&) = delete;
  Directory& operator=(const Directory&) = delete;
  virtual ~Directory();

  // Every change consists of these five, which tests interrupt.
  virtual void append_file(const std::string& name, ByteView bytes);  // It creates an absent file.
  virtual void sync_file(const std::string& name);
  virtual void rename_file(const std::string& name, const std::string& new_name);
  virtual void remove_file(const std::string& name);  // The file may be absent.
  virtual void sync_entries();

  // Both are atomic and durable.
  void commit_file(const std::string& temporary_name, const std::string& name);
  void replace_file(const std::string& name, ByteView content);

  // A checked file is its content, and then the BLAKE3 of that.
  void write_checked_file(const std::string& name, ByteView content);
  // Returns nothing for an absent file, and throws kIntegrity for a damaged one.
  std::optional<Bytes> read_checked_file(const std::string& name) const;

  std::optional<Bytes> read_file(const std::string& name) const;
  std::optional<uint64_t> get_file_size(const std::string& name) const;
  std::vector<std::string> list_files(const std::string& prefix) const;
  std::string get_path(const std::string& name) const { return path_ + "/" + name; }

 private:
  std::string path_;
  int descriptor_;
};

// Returns the content of a checked file's bytes, or throws kIntegrity.
ByteView verify_checked_bytes(ByteView bytes, const std::string& name);

}  // namespace fedlap::sdk
