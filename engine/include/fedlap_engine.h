// Losses and gradients of Llama, Qwen2 and Qwen3 models whose weights stay in their files.
//
// Calls on one model may run concurrently, except that nothing may use a tensor during its
// fedlap_set_tensor. A function that fails returns a status, and fedlap_get_error describes it.
#ifndef FEDLAP_ENGINE_H
#define FEDLAP_ENGINE_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define FEDLAP_API __attribute__((visibility("default")))

// The number of consecutive values in a trained run, and in a group of activations with one scale.
#define FEDLAP_GROUP_SIZE 64
// The number of consecutive inputs whose weights have one scale for each output.
#define FEDLAP_SEGMENT_SIZE 256

enum fedlap_status {
  FEDLAP_OK,
  FEDLAP_INVALID_ARGUMENT,
  FEDLAP_INTEGRITY_ERROR,  // A tensor is unreadable, or has changed since fedlap_set_tensor.
  FEDLAP_CANCELLED,
  FEDLAP_OUT_OF_RESOURCES,  // The system refused memory or a thread.
};

// The values are those of GGUF.
enum fedlap_type {
  FEDLAP_F32 = 0,
  FEDLAP_F16 = 1,
  FEDLAP_Q4_0 = 2,
  FEDLAP_Q4_1 = 3,
  FEDLAP_Q5_0 = 6,
  FEDLAP_Q5_1 = 7,
  FEDLAP_Q8_0 = 8,
  FEDLAP_Q4_K = 12,
  FEDLAP_Q5_K = 13,
  FEDLAP_Q6_K = 14,
  FEDLAP_BF16 = 30,
};

enum fedlap_role {
  // Every layer has these.
  FEDLAP_QUERY,
  FEDLAP_KEY,
  FEDLAP_VALUE,
  FEDLAP_ATTENTION_OUTPUT,
  FEDLAP_GATE,
  FEDLAP_UP,
  FEDLAP_DOWN,
  FEDLAP_ATTENTION_NORM,
  FEDLAP_FEED_FORWARD_NORM,
  // A layer may have these.
  FEDLAP_QUERY_BIAS,
  FEDLAP_KEY_BIAS,
  FEDLAP_VALUE_BIAS,
  FEDLAP_QUERY_NORM,
  FEDLAP_KEY_NORM,
  // These are outside the layers, and take layer 0. FEDLAP_OUTPUT defaults to the embedding.
  FEDLAP_EMBEDDING,
  FEDLAP_OUTPUT_NORM,
  FEDLAP_OUTPUT,
  FEDLAP_ROLE_COUNT,
};

// Consecutive activations of one token. Value i is scale * codes[i].
typedef struct {
  int8_t codes[FEDLAP_GROUP_SIZE];
  float scale;
  int32_t code_sum;
} fedlap_group;

// output[t][o] = sum over d of input[t][d] * weight(o, d) * scale(o, d). All codes are in [-127, 127].
typedef struct {
  int64_t token_count;   // A multiple of 4.
  int64_t output_count;  // A multiple of FEDLAP_GROUP_SIZE, as is `depth`.
  int64_t depth;
  const fedlap_group* input;  // Group g of token t is input[g * token_count + t].
  const int8_t* weights;      // weight(o, d) is weights[o * weight_stride + d], unless is_transposed.
  int64_t weight_stride;
  // scale(o, d) is scales[d / FEDLAP_SEGMENT_SIZE * scale_stride + o], or 1 if `scales` is NULL.
  const float* scales;
  int64_t scale_stride;
  float* output;
  int64_t output_stride;
  int32_t is_transposed;    // weight(o, d) is weights[d * weight_stride + o].
  int32_t is_accumulating;  // The product is added to `output`.
} fedlap_product;

// The function with nearly all of a step's arithmetic. Several threads call it at once.
typedef void (*fedlap_multiply_function)(const fedlap_product* product);

typedef struct {
  int64_t layer_count;
  int64_t hidden_size;  // A multiple of FEDLAP_GROUP_SIZE, as is intermediate_size.
  int64_t intermediate_size;
  int64_t head_count;
  int64_t key_head_count;
  int64_t head_size;  // 64 or 128.
  int64_t vocabulary_size;
  float norm_epsilon;
  const float* rope_frequencies;      // head_size / 2 angles per position. They are copied.
  const char* kernel_name;            // NULL selects the fastest kernels that the processor supports.
  fedlap_multiply_function multiply;  // NULL selects that of the kernels.
} fedlap_config;

// Bytes in memory, such as a mapped file, or a range of an open file if `data` is NULL.
// A file costs no resident memory, and its truncation is an error instead of a signal.
typedef struct {
  const void* data;
  int32_t file_descriptor;
  int64_t file_offset;
  int64_t size_bytes;
} fedlap_source;

// Ascending runs of a tensor. Run r has the values from r * FEDLAP_GROUP_SIZE on.
typedef struct {
  const uint32_t* indexes;
  int64_t count;
} fedlap_runs;

// A row-major matrix, or a vector as one row. Its sources and runs must outlive its use.
typedef struct {
  int64_t row_count;
  int64_t column_count;
  int32_t type;
  int32_t is_interleaved;  // `base` alternates the rows of each head's two halves, as Llama's GGUF files do.
  fedlap_source base;
  fedlap_runs overlay_runs;
  fedlap_source overlay;  // The values of overlay_runs, which replace those of `base`.
  int32_t overlay_type;   // FEDLAP_BF16 or FEDLAP_F16.
  fedlap_runs trained_runs;
  int64_t trained_offset;  // The index of the first trained value in the arrays of fedlap_training.
} fedlap_tensor;

typedef struct {
  const int32_t* token_ids;
  int64_t token_count;
  const int32_t* target_positions;  // Ascending indexes of the tokens to predict, from 1 on.
  int64_t target_count;
} fedlap_example;

typedef struct {
  int64_t layer;
  const float* values;  // They replace the trained runs of the layer's tensors.
  float* gradient;      // The gradient of the summed loss is added. After a failure it is undefined.
  int64_t value_count;
} fedlap_training;

// No option changes a bit of the results.
typedef struct {
  int64_t thread_count;
  // Layers whose activations exceed this are computed twice. A call takes more only if that is not enough.
  int64_t memory_bytes;
  // Unless NULL, the calling thread polls it at the start and every 50 ms. Nonzero ends the call.
  int32_t (*is_cancelled)(void* context);
  void* context;
} fedlap_options;

typedef struct fedlap_model fedlap_model;

// Returns the message of this thread's last failure.
FEDLAP_API const char* fedlap_get_error(void);

// Returns the name of kernels that this processor supports, fastest first, or NULL past the last.
FEDLAP_API const char* fedlap_get_kernel_name(int64_t index);

// Returns the size of value_count values, or -1 unless they are whole blocks of a fedlap_type.
FEDLAP_API int64_t fedlap_count_bytes(int32_t type, int64_t value_count);

// Dequantises stored values to output_type, which is FEDLAP_F32 or FEDLAP_BF16.
FEDLAP_API int32_t fedlap_convert_values(int32_t type, const void* input, int64_t value_count,
                                         int32_t output_type, void* output);

FEDLAP_API int32_t fedlap_create_model(const fedlap_config* config, fedlap_model** model);
FEDLAP_API void fedlap_destroy_model(fedlap_model* model);

// Reads the tensor once and records a checksum of each row, which every later read verifies.
FEDLAP_API int32_t fedlap_set_tensor(fedlap_model* model, int64_t layer, int32_t role,
                                     const fedlap_tensor* tensor);

// Writes rows with their overlay as overlay_type, so that the caller can check a digest of the model.
// If `output` is NULL, it only verifies them.
FEDLAP_API int32_t fedlap_read_rows(const fedlap_model* model, int64_t layer, int32_t role, int64_t first_row,
                                    int64_t row_count, uint16_t* output);

// Writes each example's summed cross-entropy to `losses`. Unless `training` is NULL, it also computes the
// gradient. Examples are packed into passes, in which a common prefix is computed once.
FEDLAP_API int32_t fedlap_compute_losses(const fedlap_model* model, const fedlap_example* examples,
                                         int64_t example_count, const fedlap_training* training,
                                         const fedlap_options* options, double* losses);

#ifdef __cplusplus
}
#endif

#endif
