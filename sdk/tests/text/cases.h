// Loads the results of tests/sdk/fixtures/text.py.
#pragma once

#include "support/vectors.h"
#include "text/tokenizer.h"

namespace fedlap::sdk {

inline std::unique_ptr<const Tokenizer> parse_tokenizer(ByteView gguf_bytes) {
  return std::make_unique<Tokenizer>(GgufHeader(gguf_bytes, gguf_bytes.size()));
}

inline std::unique_ptr<const Tokenizer> load_tokenizer(const std::string& fixture_name) {
  return parse_tokenizer(read_test_file(get_fixture_path(fixture_name + ".gguf")));
}

}  // namespace fedlap::sdk
