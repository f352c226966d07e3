#pragma once

#include <cstdint>
#include <string>

namespace waybill {

// X(enumerator, value, codeName). Values below 9,000,000 are MongoDB's; the others are internal.
#define WAYBILL_ERROR_CODES(X)                                                    \
  X(internal_error, 1, "InternalError")                                           \
  X(bad_value, 2, "BadValue")                                                     \
  X(no_such_key, 4, "NoSuchKey")                                                  \
  X(host_unreachable, 6, "HostUnreachable")                                       \
  X(host_not_found, 7, "HostNotFound")                                            \
  X(unknown_error, 8, "UnknownError")                                             \
  X(failed_to_parse, 9, "FailedToParse")                                          \
  X(user_not_found, 11, "UserNotFound")                                           \
  X(unsupported_format, 12, "UnsupportedFormat")                                  \
  X(unauthorized, 13, "Unauthorized")                                             \
  X(type_mismatch, 14, "TypeMismatch")                                            \
  X(overflow, 15, "Overflow")                                                     \
  X(invalid_length, 16, "InvalidLength")                                          \
  X(protocol_error, 17, "ProtocolError")                                          \
  X(authentication_failed, 18, "AuthenticationFailed")                            \
  X(illegal_operation, 20, "IllegalOperation")                                    \
  X(invalid_bson, 22, "InvalidBSON")                                              \
  X(already_initialized, 23, "AlreadyInitialized")                                \
  X(lock_timeout, 24, "LockTimeout")                                              \
  X(namespace_not_found, 26, "NamespaceNotFound")                                 \
  X(index_not_found, 27, "IndexNotFound")                                         \
  X(path_not_viable, 28, "PathNotViable")                                         \
  X(non_existent_path, 29, "NonExistentPath")                                     \
  X(role_not_found, 31, "RoleNotFound")                                           \
  X(cannot_backfill_array, 34, "CannotBackfillArray")                             \
  X(file_not_open, 38, "FileNotOpen")                                             \
  X(file_stream_failed, 39, "FileStreamFailed")                                   \
  X(conflicting_update_operators, 40, "ConflictingUpdateOperators")               \
  X(cursor_not_found, 43, "CursorNotFound")                                       \
  X(no_matching_document, 47, "NoMatchingDocument")                               \
  X(namespace_exists, 48, "NamespaceExists")                                      \
  X(max_time_ms_expired, 50, "MaxTimeMSExpired")                                  \
  X(dollar_prefixed_field_name, 52, "DollarPrefixedFieldName")                    \
  X(invalid_id_field, 53, "InvalidIdField")                                       \
  X(not_single_value_field, 54, "NotSingleValueField")                            \
  X(empty_field_name, 56, "EmptyFieldName")                                       \
  X(dotted_field_name, 57, "DottedFieldName")                                     \
  X(command_not_found, 59, "CommandNotFound")                                     \
  X(shard_key_not_found, 61, "ShardKeyNotFound")                                  \
  X(write_concern_failed, 64, "WriteConcernFailed")                               \
  X(immutable_field, 66, "ImmutableField")                                        \
  X(cannot_create_index, 67, "CannotCreateIndex")                                 \
  X(index_already_exists, 68, "IndexAlreadyExists")                               \
  X(shard_not_found, 70, "ShardNotFound")                                         \
  X(invalid_options, 72, "InvalidOptions")                                        \
  X(invalid_namespace, 73, "InvalidNamespace")                                    \
  X(node_not_found, 74, "NodeNotFound")                                           \
  X(unknown_repl_write_concern, 79, "UnknownReplWriteConcern")                    \
  X(index_options_conflict, 85, "IndexOptionsConflict")                           \
  X(index_key_specs_conflict, 86, "IndexKeySpecsConflict")                        \
  X(network_timeout, 89, "NetworkTimeout")                                        \
  X(shutdown_in_progress, 91, "ShutdownInProgress")                               \
  X(invalid_replica_set_config, 93, "InvalidReplicaSetConfig")                    \
  X(operation_failed, 96, "OperationFailed")                                      \
  X(unsatisfiable_write_concern, 100, "UnsatisfiableWriteConcern")                \
  X(not_exact_value_field, 111, "NotExactValueField")                             \
  X(write_conflict, 112, "WriteConflict")                                         \
  X(command_not_supported, 115, "CommandNotSupported")                            \
  X(conflicting_operation_in_progress, 117, "ConflictingOperationInProgress")     \
  X(namespace_not_sharded, 118, "NamespaceNotSharded")                            \
  X(failed_to_satisfy_read_preference, 133, "FailedToSatisfyReadPreference")      \
  X(cursor_in_use, 143, "CursorInUse")                                            \
  X(exceeded_memory_limit, 146, "ExceededMemoryLimit")                            \
  X(max_staleness_out_of_range, 160, "MaxStalenessOutOfRange")                    \
  X(invalid_pipeline_operator, 168, "InvalidPipelineOperator")                    \
  X(cannot_index_parallel_arrays, 171, "CannotIndexParallelArrays")               \
  X(query_plan_killed, 175, "QueryPlanKilled")                                    \
  X(zone_not_found, 177, "ZoneNotFound")                                          \
  X(range_overlap_conflict, 178, "RangeOverlapConflict")                          \
  X(zone_still_in_use, 192, "ZoneStillInUse")                                     \
  X(invalid_index_specification_option, 197, "InvalidIndexSpecificationOption")   \
  X(cluster_time_fails_rate_limiter, 209, "ClusterTimeFailsRateLimiter")          \
  X(incomplete_transaction_history, 217, "IncompleteTransactionHistory")          \
  X(query_feature_not_allowed, 224, "QueryFeatureNotAllowed")                     \
  X(transaction_too_old, 225, "TransactionTooOld")                                \
  X(cursor_killed, 237, "CursorKilled")                                           \
  X(not_implemented, 238, "NotImplemented")                                       \
  X(snapshot_too_old, 239, "SnapshotTooOld")                                      \
  X(conversion_failure, 241, "ConversionFailure")                                 \
  X(snapshot_unavailable, 246, "SnapshotUnavailable")                             \
  X(no_such_transaction, 251, "NoSuchTransaction")                                \
  X(transaction_committed, 256, "TransactionCommitted")                           \
  X(transaction_too_large, 257, "TransactionTooLarge")                            \
  X(invalid_resume_token, 260, "InvalidResumeToken")                              \
  X(too_many_logical_sessions, 261, "TooManyLogicalSessions")                     \
  X(exceeded_time_limit, 262, "ExceededTimeLimit")                                \
  X(not_supported_in_transaction, 263, "OperationNotSupportedInTransaction")      \
  X(index_build_aborted, 276, "IndexBuildAborted")                                \
  X(change_stream_fatal_error, 280, "ChangeStreamFatalError")                     \
  X(change_stream_history_lost, 286, "ChangeStreamHistoryLost")                   \
  X(query_memory_limit_exceeded, 292, "QueryExceededMemoryLimitNoDiskUseAllowed") \
  X(mechanism_unavailable, 334, "MechanismUnavailable")                           \
  X(unsupported_op_query_command, 352, "UnsupportedOpQueryCommand")               \
  X(ingress_request_rate_limit_exceeded, 462, "IngressRequestRateLimitExceeded")  \
  X(socket_exception, 9001, "SocketException")                                    \
  X(not_writable_primary, 10107, "NotWritablePrimary")                            \
  X(bson_object_too_large, 10334, "BSONObjectTooLarge")                           \
  X(duplicate_key, 11000, "DuplicateKey")                                         \
  X(interrupted, 11601, "Interrupted")                                            \
  X(out_of_disk_space, 14031, "OutOfDiskSpace")                                   \
  X(range_lost, 9001440, "RangeLost")                                             \
  X(stale_routing, 9000001, "StaleRouting")                                       \
  X(shard_behind, 9000002, "ShardBehind")                                         \
  X(not_primary, 9000003, "NotPrimary")                                           \
  X(follower_lagging, 9000004, "FollowerLagging")                                 \
  X(recovering, 9000005, "Recovering")                                            \
  X(overloaded, 9000006, "Overloaded")                                            \
  X(unavailable, 9000007, "Unavailable")                                          \
  X(timeout, 9000008, "Timeout")                                                  \
  X(io_error, 9000009, "IoError")                                                 \
  X(corruption, 9000010, "Corruption")                                            \
  X(not_found, 9000011, "NotFound")                                               \
  X(wrong_peer, 9000012, "WrongPeer")                                             \
  X(cancelled, 9000013, "Cancelled")                                              \
  X(log_trimmed, 9000014, "LogTrimmed")                                           \
  X(stale_users, 9000420, "StaleUsers")                                           \
  X(migration_finished, 9000015, "MigrationFinished")                             \
  X(clock_unconfirmed, 9000030, "ClockUnconfirmed")

// MongoDB's unnamed "Location" codes are written as ErrorCode{40324}.
enum class ErrorCode : std::int32_t {
#define WAYBILL_ENUMERATOR(enumerator, value, name) enumerator = (value),
  WAYBILL_ERROR_CODES(WAYBILL_ENUMERATOR)
#undef WAYBILL_ENUMERATOR
};

// Returns the reply field codeName: "BadValue", or "Location40324" for an unnamed code.
std::string get_code_name(ErrorCode code);

// True for codes that drivers do not know and that a router must translate.
constexpr bool is_internal_code(ErrorCode code) {
  return code >= ErrorCode::stale_routing && code < ErrorCode{9'001'000};
}

}  // namespace waybill
