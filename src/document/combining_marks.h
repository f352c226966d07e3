#pragma once

// ICU takes quadratic time for a long run of combining marks. Under the option `normalization`, it
// can loop forever at a mark above U+FFFF. These functions find such texts, and convert them to a
// form with the same sort key that ICU processes in linear time.

#include <string>
#include <string_view>

namespace waybill::document {

// True if `text` has a run of more than 128 marks. False if no run has 64.
bool has_long_mark_run(std::string_view text);
bool has_supplementary_mark(std::string_view text);

// Decomposes and sorts each run whose marks are not in the canonical order, as the option
// `normalization` does.
std::u16string order_marks(std::u16string_view text);

// ICU searches the rest of a run for each mark that can begin a contraction. This ends a run after
// every 64 such marks with the ignorable U+034F, as Unicode's stream-safe format does.
std::u16string split_mark_runs(std::u16string_view text);

}  // namespace waybill::document
