// The format is in src/fedlap/model/README.md, "GGUF exports".
#include <unistd.h>
#include <zlib.h>

#include <cerrno>
#include <cstdio>
#include <filesystem>

#include "common/json.h"
#include "common/status.h"
#include "delta/signature.h"
#include "fedlap_delta.h"
#include "protocol/manifest.h"

namespace fedlap::sdk {
namespace {

constexpr size_t kChunkBytes = 1 << 18, kMaxLineBytes = 1 << 26;

void check_operation(bool has_succeeded, const char* operation, const std::string& path) {
  if (!has_succeeded)
    throw_error(ErrorCode::kStorage, "cannot ", operation, " ", path, ": ", std::strerror(errno));
}

void check_integrity(bool is_intact, const char* message) {
  if (!is_intact) throw Error(ErrorCode::kIntegrity, message);
}

class File {
 public:
  File(const std::string& path, const char* mode)
      : path_(path), stream_(std::fopen(path.c_str(), mode), std::fclose) {
    check_operation(stream_ != nullptr, "open", path_);
  }

  int64_t get_offset() const { return ftello(stream_.get()); }
  void seek_to_offset(int64_t offset) {
    check_operation(fseeko(stream_.get(), offset, SEEK_SET) == 0, "seek in", path_);
  }

  // Returns the part of `buffer` that it has filled, which is shorter only at the end.
  ByteView read_bytes(Span<uint8_t> buffer) {
    const size_t size_bytes = std::fread(buffer.data(), 1, buffer.size(), stream_.get());
    check_operation(!std::ferror(stream_.get()), "read", path_);
    return {buffer.data(), size_bytes};
  }

  // The result ends with its line break.
  std::string read_line() {
    std::string line;
    for (uint8_t byte = 0; byte != '\n'; line += byte)
      check_input(line.size() < kMaxLineBytes && !read_bytes({&byte, 1}).empty(), path_,
                  " is not a delta from `job export --delta`");
    return line;
  }

  void write_bytes(ByteView bytes) {
    check_operation(std::fwrite(bytes.data(), 1, bytes.size(), stream_.get()) == bytes.size(), "write",
                    path_);
  }
  void sync_content() {
    check_operation(std::fflush(stream_.get()) == 0 && fsync(fileno(stream_.get())) == 0, "write", path_);
  }

  Digest hash_remainder(Sha256 hash) {
    Bytes buffer(kChunkBytes);
    for (ByteView chunk; !(chunk = read_bytes(buffer)).empty();) hash.add_bytes(chunk);
    return encode_hex(hash.finish_hash());
  }

 private:
  const std::string path_;
  const std::unique_ptr<FILE, int (*)(FILE*)> stream_;
};

class GzipReader {
 public:
  explicit GzipReader(File& file) : file_(file) {
    if (inflateInit2(&stream_, 16 + MAX_WBITS) != Z_OK) throw std::bad_alloc();
  }
  ~GzipReader() { inflateEnd(&stream_); }

  void read_bytes(Span<uint8_t> output) {
    stream_.next_out = output.data();
    for (stream_.avail_out = output.size(); stream_.avail_out > 0;) {
      if (stream_.avail_in == 0) {
        stream_.next_in = input_.data();
        stream_.avail_in = file_.read_bytes(input_).size();
      }
      const int status = inflate(&stream_, Z_NO_FLUSH);
      check_integrity(status == Z_OK || (status == Z_STREAM_END && stream_.avail_out == 0),
                      "the delta cannot be decompressed");
    }
  }

 private:
  File& file_;
  Bytes input_ = Bytes(kChunkBytes);
  z_stream stream_{};
};

// The model is the delta XOR the base, with the headers aligned and the tensors aligned.
void write_model(File& base, File& delta, const JsonView& header, File& output) {
  const int64_t header_bytes = header["header_bytes"].get_integer();
  const std::pair<int64_t, int64_t> ranges[] = {
      {0, header_bytes},
      {header["base_header_bytes"].get_integer(),
       header["size_bytes"].get_integer(header_bytes) - header_bytes}};
  GzipReader reader(delta);
  Sha256 hash;
  Bytes chunk, base_buffer;
  for (auto [base_offset, remaining_bytes] : ranges) {
    for (base.seek_to_offset(base_offset); remaining_bytes > 0; remaining_bytes -= chunk.size()) {
      chunk.resize(std::min<int64_t>(remaining_bytes, kChunkBytes));
      base_buffer.resize(chunk.size());
      reader.read_bytes(chunk);
      const ByteView base_chunk = base.read_bytes(base_buffer);
      std::transform(base_chunk.begin(), base_chunk.end(), chunk.begin(), chunk.begin(), std::bit_xor<>());
      output.write_bytes(chunk);
      hash.add_bytes(chunk);
    }
  }
  check_integrity(
      encode_hex(hash.finish_hash()) == header["digest"].get_hex(),
      "the result differs from its digest, so base_path is not the file on which the job trained");
  output.sync_content();
}

fedlap_delta_origin apply_delta(const std::string& base_path, const std::string& delta_path,
                                const std::string& output_path, std::string_view authorities,
                                int64_t received_unix_seconds) {
  File base(base_path, "rbe"), delta(delta_path, "rbe");
  check_input(delta.read_line() == "FEDLAP-DELTA 1\n", delta_path,
              " is not a delta from `job export --delta`");
  const JsonView provenance = JsonView::parse_text(delta.read_line(), "provenance");
  const JobDescriptor job = parse_descriptor(provenance["descriptor"].get_string());
  ManifestChain chain(job);
  for (const JsonView& manifest : provenance["manifests"].list_items())
    chain.append_manifest(manifest.get_string());
  check_integrity(!provenance["signature"].is_null(), "the delta is unsigned");

  // The header that is used is the one that is hashed. It has the model's digest, which covers all later
  // reads.
  const std::string header = delta.read_line();
  const int64_t body_offset = delta.get_offset();
  verify_file_signature(provenance["signature"].get_string(), chain.get_digest(chain.get_latest_version()),
                        delta.hash_remainder(Sha256().add_bytes(view_bytes(header))), authorities,
                        received_unix_seconds);
  delta.seek_to_offset(body_offset);

  check_input(access(output_path.c_str(), F_OK) != 0, "output_path ", output_path, " exists");
  const std::string partial_path = output_path + ".fedlap-partial";
  unlink(partial_path.c_str());
  try {
    File output(partial_path, "wbxe");
    write_model(base, delta, JsonView::parse_text(header, "delta"), output);
    check_operation(std::rename(partial_path.c_str(), output_path.c_str()) == 0, "create", output_path);
  } catch (...) {
    unlink(partial_path.c_str());
    throw;
  }
  File(std::filesystem::absolute(output_path).parent_path(), "re").sync_content();
  fedlap_delta_origin origin{{}, chain.get_latest_version(), job.rounds};
  job.job_id.copy(origin.job_id, sizeof origin.job_id - 1);
  return origin;
}

}  // namespace
}  // namespace fedlap::sdk

int32_t fedlap_apply_delta(const char* base_path, const char* delta_path, const char* output_path,
                           const char* authorities, int64_t received_unix_seconds,
                           fedlap_delta_origin* origin) {
  using namespace fedlap::sdk;
  return run_guarded([&] {
    check_input(base_path && delta_path && output_path && authorities && origin, "an argument is NULL");
    check_input(received_unix_seconds > 0, "received_unix_seconds must be positive; got ",
                received_unix_seconds);
    *origin = apply_delta(base_path, delta_path, output_path, authorities, received_unix_seconds);
  });
}
