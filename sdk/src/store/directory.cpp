#include "store/directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>
#include <system_error>

#include "crypto/hash.h"

namespace fedlap::sdk {
namespace {

void check_call(bool has_succeeded, const char* action, const std::string& name) {
  if (has_succeeded) return;
  throw_error(ErrorCode::kStorage, "cannot ", action, " ", name, ": ",
              std::generic_category().message(errno));
}

struct OpenFile {
  OpenFile(int directory, const std::string& name, int flags)
      : descriptor(openat(directory, name.c_str(), flags | O_CLOEXEC, 0600)) {
    check_call(descriptor >= 0, "open", name);
  }
  OpenFile(const OpenFile&) = delete;
  ~OpenFile() { close(descriptor); }

  const int descriptor;
};

void sync_descriptor(int descriptor, const std::string& name) {
#ifdef F_FULLFSYNC  // Apple's fsync does not flush the drive's cache.
  check_call(fcntl(descriptor, F_FULLFSYNC) == 0, "sync", name);
#else
  check_call(fsync(descriptor) == 0, "sync", name);
#endif
}

}  // namespace

Directory::Directory(const std::string& path) : path_(path) {
  const bool is_new = mkdir(path.c_str(), 0700) == 0;
  check_call(is_new || errno == EEXIST, "create", path);
  const OpenFile directory(AT_FDCWD, path, O_RDONLY | O_DIRECTORY);
  if (flock(directory.descriptor, LOCK_EX | LOCK_NB))
    throw_error(ErrorCode::kStorage, "another client uses ", path);
  sync_descriptor(directory.descriptor, path);  // What a killed client has renamed may not be durable yet.
  if (is_new) sync_descriptor(OpenFile(directory.descriptor, "..", O_RDONLY).descriptor, path + "/..");
  check_call((descriptor_ = fcntl(directory.descriptor, F_DUPFD_CLOEXEC, 0)) >= 0, "open", path);
}

Directory::~Directory() {
  close(descriptor_);
}

void Directory::append_file(const std::string& name, ByteView bytes) {
  const OpenFile file(descriptor_, name, O_WRONLY | O_CREAT | O_APPEND);
  while (!bytes.empty()) {
    const ssize_t size_bytes = write(file.descriptor, bytes.data(), bytes.size());
    check_call(size_bytes > 0 || errno == EINTR, "write", name);
    bytes = bytes.subspan(std::max<ssize_t>(size_bytes, 0));
  }
}

void Directory::sync_file(const std::string& name) {
  sync_descriptor(OpenFile(descriptor_, name, O_WRONLY).descriptor, name);
}

void Directory::rename_file(const std::string& name, const std::string& new_name) {
  check_call(renameat(descriptor_, name.c_str(), descriptor_, new_name.c_str()) == 0, "rename", name);
}

void Directory::remove_file(const std::string& name) {
  check_call(unlinkat(descriptor_, name.c_str(), 0) == 0 || errno == ENOENT, "remove", name);
}

void Directory::sync_entries() {
  sync_descriptor(descriptor_, path_);
}

void Directory::commit_file(const std::string& temporary_name, const std::string& name) {
  sync_file(temporary_name);
  rename_file(temporary_name, name);
  sync_entries();
}

void Directory::replace_file(const std::string& name, ByteView content) {
  const std::string temporary_name = name + ".new";
  remove_file(temporary_name);
  append_file(temporary_name, content);
  commit_file(temporary_name, name);
}

void Directory::write_checked_file(const std::string& name, ByteView content) {
  const Hash hash = compute_blake3(content);
  replace_file(name, view_bytes(std::string(view_text(content)).append(view_text(hash))));
}

ByteView verify_checked_bytes(ByteView bytes, const std::string& name) {
  const ByteView content = bytes.subspan(0, bytes.size() - std::min(bytes.size(), sizeof(Hash)));
  if (view_text(bytes.subspan(content.size())) != view_text(compute_blake3(content))) {
    throw_error(ErrorCode::kIntegrity, "the file ", name, " differs from its checksum");
  }
  return content;
}

std::optional<Bytes> Directory::read_checked_file(const std::string& name) const {
  std::optional<Bytes> bytes = read_file(name);
  if (bytes) bytes->resize(verify_checked_bytes(*bytes, name).size());
  return bytes;
}

std::optional<Bytes> Directory::read_file(const std::string& name) const {
  const std::optional<uint64_t> size_bytes = get_file_size(name);
  if (!size_bytes) return std::nullopt;
  const OpenFile file(descriptor_, name, O_RDONLY);
  Bytes bytes(*size_bytes);
  for (size_t offset = 0; offset < bytes.size();) {
    errno = 0;
    const ssize_t count = read(file.descriptor, &bytes[offset], bytes.size() - offset);
    check_call(count > 0 || errno == EINTR, "read", name);
    offset += std::max<ssize_t>(count, 0);
  }
  return bytes;
}

std::optional<uint64_t> Directory::get_file_size(const std::string& name) const {
  struct stat status;
  if (fstatat(descriptor_, name.c_str(), &status, 0) == 0) return status.st_size;
  check_call(errno == ENOENT, "examine", name);
  return std::nullopt;
}

std::vector<std::string> Directory::list_files(const std::string& prefix) const {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(path_.c_str()), closedir);
  check_call(stream != nullptr, "list", path_);
  std::vector<std::string> names;
  while (const dirent* entry = readdir(stream.get())) {
    if (const std::string name = entry->d_name; name[0] != '.' && name.rfind(prefix, 0) == 0)
      names.push_back(name);
  }
  return names;
}

}  // namespace fedlap::sdk
