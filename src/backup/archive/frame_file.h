#pragma once

// The content of one file of an archive.
//
//   file  = frame*
//   frame = format_version:u32 size:u32 checksum:u64 zstd(ArchiveFrame)          (little-endian)
//
// A file has one writer, and is never reopened, so a crash can tear only its last frame. The times
// of its frames increase.

#include <absl/functional/function_ref.h>

#include <string>

#include "backup/archive/archive.pb.h"
#include "runtime/file_system.h"

namespace waybill::backup {

std::string encode_frame(const ArchiveFrame& frame);

// An intact frame. Decoding it takes about 20 times as long as reading and verifying it.
struct StoredFrame {
  Result<ArchiveFrame> decode() const;

  // For the error message. The view is of the argument of visit_stored_frames.
  std::string_view path;
  std::uint64_t offset = 0;
  std::string body;
};

// Visits the intact frames in order, until `visitor` returns false. Fails with `corruption`, after
// those visits, if it passed over damage. Bytes that no intact frame follows are a torn frame, and
// no damage. A file that has been deleted has no frames. Blocks.
Status visit_frames(FileSystem& file_system, const std::string& path,
                    absl::FunctionRef<bool(ArchiveFrame& frame)> visitor);
// The same without decoding. A failure of `visitor` ends the visits, and is returned.
Status visit_stored_frames(FileSystem& file_system, const std::string& path,
                           absl::FunctionRef<Result<bool>(StoredFrame frame)> visitor);

}  // namespace waybill::backup
