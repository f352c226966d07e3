waybill_library(query DEPENDS base document LINKS external::absl external::pcre2 external::stemmer)

# The languages of text indexes, with Snowball's stop words from Debian's Lingua::StopWords.
set(languages "")
foreach(language da:danish de:german en:english es:spanish fi:finnish fr:french hu:hungarian
    it:italian nb:norwegian nl:dutch pt:portuguese ro:romanian ru:russian sv:swedish tr:turkish)
  string(REGEX MATCH "(.*):(.*)" language ${language})
  set(code ${CMAKE_MATCH_1})
  set(name ${CMAKE_MATCH_2})
  string(REPLACE nb no list_code ${code})
  execute_process(COMMAND_ERROR_IS_FATAL ANY OUTPUT_VARIABLE words
    COMMAND perl -CO -MLingua::StopWords=getStopWords
      -e "print join ' ', sort keys %{getStopWords('${list_code}', 'UTF-8') // {}}")
  string(APPEND languages "{\"${code}\", \"${name}\", \"${words}\"},\n")
endforeach()
file(CONFIGURE OUTPUT "${PROJECT_BINARY_DIR}/generated/query/text/languages.inc" CONTENT "${languages}")
