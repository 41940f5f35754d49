// The names that go with the messages of submit.proto.

#pragma once

#include <string_view>

namespace weir::wire {

// A push to this prefix and a branch's short name is a submit.
inline constexpr std::string_view kSubmitRefPrefix = "refs/submit/";
inline constexpr std::string_view kLandingEndpoint = "landing";
// The push option that lets a submit land commits of a protected branch, or removed ones.
inline constexpr std::string_view kReapplyOption = "reapply";

// Push options that only `weir` sends. Releases before 0.4.0 ignore them, with a warning.
inline constexpr std::string_view kClientOptionPrefix = "weir-";
// With a path: the option `unlock` does not release its lock.
inline constexpr std::string_view kKeepLockOptionPrefix = "weir-keep-lock=";
// With the nonce of an earlier push, which must not take effect from now on.
inline constexpr std::string_view kCancelOptionPrefix = "weir-cancel=";
inline constexpr size_t kMaxCancelledPushCount = 100;  // In one request.
// The report of a submit that lands now ends with kLandedIdPrefix and the new id of its tip.
inline constexpr std::string_view kReportLandingOption = "weir-report-landing";
inline constexpr std::string_view kLandedIdPrefix = "option new-oid ";

// A submit to this name only stores its objects. Releases before 0.4.0 store them too, and then
// refuse it because there is no such branch.
inline constexpr std::string_view kUploadRef = "refs/submit/weir-upload-objects-only";

}  // namespace weir::wire
