// A file that is open for reading, and mapped into memory.
#pragma once

#include <string>

#include "common/bytes.h"

namespace fedlap::sdk {

// Reading the mapping of a file that another process has truncated raises SIGBUS. Whatever reads a file of
// the host for longer than it takes to parse it uses the descriptor instead.
class MappedFile {
 public:
  explicit MappedFile(const std::string& path);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile();

  ByteView get_bytes() const { return bytes_; }
  int get_descriptor() const { return descriptor_; }

 private:
  int descriptor_;
  ByteView bytes_;
};

}  // namespace fedlap::sdk
