#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "storage/values/catalog.h"

namespace waybill::storage {

// Returns a sample of `values` of up to `dictionary_bytes`, or nothing if it would save little.
std::string sample_dictionary(std::span<const std::string_view> values,
                              std::size_t dictionary_bytes);

// Returns the dictionary of `catalog` that has `bytes`, or else a new one. Null for no bytes.
std::shared_ptr<const Dictionary> intern_dictionary(ValueDirectory& directory,
                                                    const Catalog& catalog, std::string_view bytes);

// Returns the dictionary that most bytes of the files `numbers` use, or null.
std::shared_ptr<const Dictionary> find_main_dictionary(const Catalog& catalog,
                                                       std::span<const FileNumber> numbers);

// Returns the dictionary with which to write `values`, or null: the newest of `catalog`, or a new
// one from a sample of `values`.
//
// Files share dictionaries, because all of them stay in memory, and because a collection compresses
// the records of a second one again. One is replaced once its files have a quarter of all bytes,
// and either a new one is clearly better or the store has been rewritten several times.
std::shared_ptr<const Dictionary> choose_dictionary(ValueDirectory& directory,
                                                    const Catalog& catalog,
                                                    std::span<const std::string_view> values);

}  // namespace waybill::storage
