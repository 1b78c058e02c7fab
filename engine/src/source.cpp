#include "source.h"

#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "error.h"

namespace fedlap {

const uint8_t* read_source(const fedlap_source& source, Index offset, Index size_bytes, Arena& scratch) {
  if (source.data) return static_cast<const uint8_t*>(source.data) + offset;
  auto* bytes = scratch.allocate_array<uint8_t>(size_bytes);
  for (Index read_bytes = 0; read_bytes < size_bytes;) {
    const Index file_offset = source.file_offset + offset + read_bytes;
    const ssize_t result =
        pread(source.file_descriptor, bytes + read_bytes, size_bytes - read_bytes, file_offset);
    if (result > 0) {
      read_bytes += result;
    } else if (result == 0 || errno != EINTR) {
      const std::string cause = result == 0 ? "end of file" : std::generic_category().message(errno);
      throw Error(FEDLAP_INTEGRITY_ERROR,
                  "cannot read a tensor at offset " + std::to_string(file_offset) + ": " + cause);
    }
  }
  return bytes;
}

}  // namespace fedlap
