// The functions of library/Native.kt. Texts cross as UTF-8 byte arrays, because JNI's strings are not UTF-8.
#include <jni.h>

#include <algorithm>
#include <memory>
#include <string>

#include "fedlap_client.h"
#include "fedlap_delta.h"

namespace {

JavaVM* virtual_machine;

// Returns this thread's environment. It attaches a thread of the client until that thread ends.
JNIEnv* attach_thread() {
  struct Attachment {
    ~Attachment() {
      if (environment) virtual_machine->DetachCurrentThread();
    }
    JNIEnv* environment = nullptr;
  };
  thread_local Attachment attachment;
  void* environment = nullptr;
  if (virtual_machine->GetEnv(&environment, JNI_VERSION_1_6) == JNI_OK)
    return static_cast<JNIEnv*>(environment);
#ifdef __ANDROID__
  virtual_machine->AttachCurrentThreadAsDaemon(&attachment.environment, nullptr);
#else
  virtual_machine->AttachCurrentThreadAsDaemon(reinterpret_cast<void**>(&attachment.environment), nullptr);
#endif
  return attachment.environment;
}

// Returns nullptr if an exception is pending.
jbyteArray create_array(JNIEnv* environment, const std::string& text) {
  const jbyteArray array = environment->ExceptionCheck() ? nullptr : environment->NewByteArray(text.size());
  if (array)
    environment->SetByteArrayRegion(array, 0, text.size(), reinterpret_cast<const jbyte*>(text.data()));
  return array;
}

std::string copy_array(JNIEnv* environment, jbyteArray array) {
  std::string text(environment->GetArrayLength(array), 0);
  environment->GetByteArrayRegion(array, 0, text.size(), reinterpret_cast<jbyte*>(text.data()));
  return text;
}

// One call of a method of NativeHost. An exception of the JVM gives the result -1.
class HostCall {
 public:
  explicit HostCall(void* host)
      : host_(static_cast<jobject>(host)),
        has_frame_(environment_ && environment_->PushLocalFrame(16) == JNI_OK) {}
  ~HostCall() {
    if (environment_) environment_->ExceptionClear();
    if (has_frame_) environment_->PopLocalFrame(nullptr);
  }

  template <class... Arguments>
  int64_t call_for_integer(const char* name, const char* signature, Arguments... arguments) {
    return call_method(&JNIEnv::CallLongMethod, jlong(-1), name, signature, convert_argument(arguments)...);
  }

  // Follows the convention of fedlap_host for a result in `buffer`.
  template <class... Arguments>
  int64_t call_for_text(char* buffer, int64_t capacity_bytes, const char* name, const char* signature,
                        Arguments... arguments) {
    const auto array = static_cast<jbyteArray>(
        call_method(&JNIEnv::CallObjectMethod, jobject{}, name, signature, convert_argument(arguments)...));
    const jsize size_bytes = array ? environment_->GetArrayLength(array) : -1;
    if (array && size_bytes <= capacity_bytes)
      environment_->GetByteArrayRegion(array, 0, size_bytes, reinterpret_cast<jbyte*>(buffer));
    return size_bytes;
  }

 private:
  jbyteArray convert_argument(const char* text) {
    return has_frame_ ? create_array(environment_, text) : nullptr;
  }
  static jlong convert_argument(int64_t value) { return value; }
  static jboolean convert_argument(bool value) { return value; }

  template <class Method, class Result, class... Arguments>
  Result call_method(Method method, Result failure, const char* name, const char* signature,
                     Arguments... arguments) {
    if (!has_frame_ || environment_->ExceptionCheck()) return failure;
    const jmethodID id = environment_->GetMethodID(environment_->GetObjectClass(host_), name, signature);
    const Result result = id ? (environment_->*method)(host_, id, arguments...) : failure;
    return environment_->ExceptionCheck() ? failure : result;
  }

  JNIEnv* const environment_ = attach_thread();
  const jobject host_;
  const bool has_frame_;
};

fedlap_host create_host(jobject object) {
  fedlap_host host{};
  host.context = object;
  host.start_request = [](void* context, const fedlap_request* request) {
    HostCall(context).call_for_integer("startRequest", "(J[B[B[BJ[BZZ)J", request->id, request->method,
                                       request->url, request->headers, request->body_size_bytes,
                                       request->ca_certificates, bool(request->trusts_system_authorities),
                                       bool(request->is_idle));
  };
  host.cancel_request = [](void* context, int64_t id) {
    HostCall(context).call_for_integer("cancelRequest", "(J)J", id);
  };
  host.report_event = [](void* context, const char* json) {
    HostCall(context).call_for_integer("reportEvent", "([B)J", json);
  };
  host.count_chats = [](void* context) { return HostCall(context).call_for_integer("countChats", "()J"); };
  host.read_chat = [](void* context, int64_t index, char* buffer, int64_t capacity_bytes) {
    return HostCall(context).call_for_text(buffer, capacity_bytes, "readChat", "(J)[B", index);
  };
  host.attest_device = [](void* context, const char* statement, const char* digest, char* buffer,
                          int64_t capacity_bytes) {
    return HostCall(context).call_for_text(buffer, capacity_bytes, "attestDevice", "([B[B)[B", statement,
                                           digest);
  };
  return host;
}

// Returns whether `status` is a success, and otherwise throws a FedlapException.
bool check_status(JNIEnv* environment, int32_t status) {
  if (status == FEDLAP_CLIENT_OK) return true;
  const jbyteArray message = create_array(environment, fedlap_get_client_error());
  const jclass type = message ? environment->FindClass("fedlap/FedlapException") : nullptr;
  const jmethodID constructor = type ? environment->GetMethodID(type, "<init>", "(I[B)V") : nullptr;
  const jobject exception =
      constructor ? environment->NewObject(type, constructor, status, message) : nullptr;
  if (exception) environment->Throw(static_cast<jthrowable>(exception));
  return false;
}

struct Handle {
  fedlap_client* client;
  jobject host;
};

fedlap_client* get_client(jlong handle) {
  return reinterpret_cast<Handle*>(handle)->client;
}

}  // namespace

#define NATIVE_METHOD(Result, name) extern "C" JNIEXPORT Result JNICALL Java_fedlap_Native_##name

extern "C" JNIEXPORT jint JNICALL JNI_OnLoad(JavaVM* machine, void*) {
  virtual_machine = machine;
  return JNI_VERSION_1_6;
}

NATIVE_METHOD(jlong, createClient)(JNIEnv* environment, jobject, jbyteArray directory,
                                   jbyteArray configuration, jobject object) {
  auto handle = std::make_unique<Handle>(Handle{nullptr, environment->NewGlobalRef(object)});
  const fedlap_host host = create_host(handle->host);
  const int32_t status =
      fedlap_create_client(copy_array(environment, directory).c_str(),
                           copy_array(environment, configuration).c_str(), &host, &handle->client);
  if (status != FEDLAP_CLIENT_OK) environment->DeleteGlobalRef(handle->host);
  return check_status(environment, status) ? reinterpret_cast<jlong>(handle.release()) : 0;
}

NATIVE_METHOD(void, destroyClient)(JNIEnv* environment, jobject, jlong address) {
  const std::unique_ptr<Handle> handle(reinterpret_cast<Handle*>(address));
  fedlap_destroy_client(handle->client);
  environment->DeleteGlobalRef(handle->host);
}

NATIVE_METHOD(jdouble, runClient)(JNIEnv* environment, jobject, jlong handle, jdouble task_seconds) {
  double next_run_seconds = 0;
  check_status(environment, fedlap_run_client(get_client(handle), task_seconds, &next_run_seconds));
  return next_run_seconds;
}

NATIVE_METHOD(void, stopClient)(JNIEnv*, jobject, jlong handle) {
  fedlap_stop_client(get_client(handle));
}

NATIVE_METHOD(void, setConditions)(JNIEnv* environment, jobject, jlong handle, jboolean is_available,
                                   jint thread_count, jlong memory_bytes) {
  const fedlap_conditions conditions{is_available, thread_count, memory_bytes};
  check_status(environment, fedlap_set_conditions(get_client(handle), &conditions));
}

NATIVE_METHOD(jint, readRequestBody)(JNIEnv* environment, jobject, jlong handle, jlong id, jbyteArray array) {
  jbyte* bytes = environment->GetByteArrayElements(array, nullptr);
  if (!bytes) return -1;
  const int64_t size_bytes =
      fedlap_read_request_body(get_client(handle), id, bytes, environment->GetArrayLength(array));
  environment->ReleaseByteArrayElements(array, bytes, 0);
  return size_bytes;
}

NATIVE_METHOD(jboolean, writeResponseBody)(JNIEnv* environment, jobject, jlong handle, jlong id, jint status,
                                           jbyteArray array, jint size_bytes) {
  jbyte* bytes = environment->GetByteArrayElements(array, nullptr);
  if (!bytes) return false;
  const int32_t result = fedlap_write_response_body(get_client(handle), id, status, bytes,
                                                    std::min(size_bytes, environment->GetArrayLength(array)));
  environment->ReleaseByteArrayElements(array, bytes, JNI_ABORT);
  return result == 0;
}

NATIVE_METHOD(void, endRequest)(JNIEnv* environment, jobject, jlong handle, jlong id, jint status,
                                jbyteArray failure) {
  fedlap_end_request(get_client(handle), id, status,
                     failure ? copy_array(environment, failure).c_str() : nullptr);
}

// Returns "JOB_ID VERSION ROUND_COUNT".
NATIVE_METHOD(jbyteArray, applyDelta)(JNIEnv* environment, jobject, jbyteArray base, jbyteArray delta,
                                      jbyteArray output, jbyteArray authorities,
                                      jlong received_unix_seconds) {
  fedlap_delta_origin origin{};
  check_status(
      environment,
      fedlap_apply_delta(copy_array(environment, base).c_str(), copy_array(environment, delta).c_str(),
                         copy_array(environment, output).c_str(),
                         copy_array(environment, authorities).c_str(), received_unix_seconds, &origin));
  return create_array(environment, origin.job_id + (" " + std::to_string(origin.version)) + " " +
                                       std::to_string(origin.round_count));
}
