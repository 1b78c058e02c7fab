#include "common/mapped_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace fedlap::sdk {

// Without O_NONBLOCK, opening a FIFO would wait for a writer.
MappedFile::MappedFile(const std::string& path)
    : descriptor_(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {
  const auto throw_failure = [&](const char* cause) {
    if (descriptor_ >= 0) close(descriptor_);
    throw_error(ErrorCode::kStorage, "cannot read ", path, ": ", cause);
  };
  struct stat status{};
  if (descriptor_ < 0 || fstat(descriptor_, &status) != 0) throw_failure(std::strerror(errno));
  if (!S_ISREG(status.st_mode)) throw_failure("it is not a regular file");
  if (uint64_t(status.st_size) > SIZE_MAX) throw_failure("it exceeds the address space");
  if (status.st_size == 0) return;
  void* address = mmap(nullptr, status.st_size, PROT_READ, MAP_PRIVATE, descriptor_, 0);
  if (address == MAP_FAILED) throw_failure(std::strerror(errno));
  bytes_ = {static_cast<const uint8_t*>(address), size_t(status.st_size)};
}

MappedFile::~MappedFile() {
  if (!bytes_.empty()) munmap(const_cast<uint8_t*>(bytes_.data()), bytes_.size());
  close(descriptor_);
}

}  // namespace fedlap::sdk
