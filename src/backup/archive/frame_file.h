#pragma once

// The content of one file of an archive.
//
//   file  = frame*
//   frame = format_version:u32 size:u32 checksum:u64 zstd(ArchiveFrame)          (little-endian)
//
// A file has one writer, and is never reopened, so a crash can tear only its last frame.

#include <absl/functional/function_ref.h>

#include <string>

#include "backup/archive/archive.pb.h"
#include "runtime/file_system.h"

namespace waybill::backup {

std::string encode_frame(const ArchiveFrame& frame);

// Visits the intact frames in order, until `visitor` returns false. Fails with `corruption`, after
// those visits, if it passed over damage. Bytes that no intact frame follows are a torn frame, and
// no damage. A file that has been deleted has no frames. Blocks.
Status visit_frames(FileSystem& file_system, const std::string& path,
                    absl::FunctionRef<bool(ArchiveFrame& frame)> visitor);

}  // namespace waybill::backup
