// Reads of a fedlap_source.
#pragma once

#include "arena.h"

namespace fedlap {

// Returns the bytes, in place or in `scratch`. The range must be within the source.
const uint8_t* read_source(const fedlap_source& source, Index offset, Index size_bytes, Arena& scratch);

}  // namespace fedlap
