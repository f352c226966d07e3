#pragma once

// The logical record of one client write, which change streams read from the log. It follows the
// mutation that writes the document, and repeats none of that mutation's bytes. It is BSON:
//
//   n  string    the collection's name
//   k  document  the document's shard key fields and its _id, unless that is the _id of a put
//   m  document  if there are any: a null for each shard key field that the document lacks
//   r  null      marks a replacement
//   u  document  for an update, by path: null if removed, else an int64 that locates the new value
//                in the mutation's bytes, which are the document or its patch
//
// From ClusterVersion::release_0_4, a transaction's records can also have these fields:
//
//   s  int32     messages::Change.statement_number
//   h  null      the mutation is the net effect of several writes, which only a restore reads
//   e  binary    with only `n`: the messages::Change of one such write, which only streams read

#include "messages/change_reader.h"
#include "shard/ownership/schema.h"
#include "shard/state/log_entry.h"
#include "shard/state/update_description.h"

namespace waybill::shard {

// `fields` describes an update, and points into mutation.value. If it is null, a mutation that has
// an `old_document` and a value is a replacement. `patch` is null unless the mutation is a patch,
// which requires `fields`.
std::string encode_change_record(const Schema& schema, const Mutation& mutation,
                                 const storage::Value& old_document, const FieldChanges* fields,
                                 const PatchLayout* patch);

void add_statement_number(std::string& record, std::uint32_t statement_number);
void hide_from_streams(std::string& record);
// Returns a record with the event of `mutation`, a client's write. It can follow any mutation.
std::string encode_event_record(const Mutation& mutation, std::uint32_t statement_number);

// True if neither decoder finds a change in `payload`, or reads a fragment from it.
bool lacks_changes(std::string_view payload);

// A messages::ChangeDecoder for a shard's log entries.
Task<Status> decode_changes(const messages::ChangeSource& source, std::string_view payload,
                            messages::ChangesReply& reply);

// A messages::ChangeDecoder for the index entries that clients' updates and replacements add (as
// INSERT) or remove (as DELETE). The request's `scope` is the storage prefix of one index. A change
// has the encoded document key in `document_key`, and the rest of the entry's key in `document`.
Task<Status> decode_entry_changes(const messages::ChangeSource& source, std::string_view payload,
                                  messages::ChangesReply& reply);

}  // namespace waybill::shard
