# Writes the man pages from the program's own help and from the manual, so that they cannot drift from either.
# Takes PROGRAM, MD2MAN, SOURCE and PROJECT_VERSION, and writes to the current directory.
cmake_minimum_required(VERSION 3.25)

function(help_of out)
  execute_process(COMMAND ${PROGRAM} ${ARGN} --help OUTPUT_VARIABLE help COMMAND_ERROR_IS_FATAL ANY)
  set(${out} "${help}" PARENT_SCOPE)
endfunction()

# Appends to `commands` a section for each subcommand of ARGN, and for each of theirs.
function(describe)
  help_of(help ${ARGN})
  if(ARGN)
    list(JOIN ARGN " " words)
    string(STRIP "${help}" text)
    string(APPEND commands "\n## pgdiode ${words}\n\n```\n${text}\n```\n")
  endif()
  if(help MATCHES "\nSubcommands:(.*)")
    string(REGEX MATCHALL "\n  [a-z][a-z-]*" names "${CMAKE_MATCH_1}")
    foreach(name IN LISTS names)
      string(STRIP ${name} name)
      describe(${ARGN} ${name})
    endforeach()
  endif()
  set(commands "${commands}" PARENT_SCOPE)
endfunction()

function(write_page name markdown)
  string(REGEX REPLACE "\\[([^]]+)\\]\\([^)]+\\)" "\\1" markdown "${markdown}")
  file(WRITE ${name}.md "${markdown}")
  execute_process(COMMAND ${MD2MAN} -in ${name}.md -out ${name} COMMAND_ERROR_IS_FATAL ANY)
  file(ARCHIVE_CREATE OUTPUT ${name}.gz PATHS ${name} FORMAT raw COMPRESSION GZip COMPRESSION_LEVEL 9)
endfunction()

describe()
file(READ ${SOURCE}/docs/status.md status)
string(REGEX REPLACE ".*\n## Exit codes\n+" "" exit_codes "${status}")
file(READ ${SOURCE}/packaging/pgdiode.1.md.in page)
string(CONFIGURE "${page}" page @ONLY)
write_page(pgdiode.1 "${page}")

file(READ ${SOURCE}/docs/configuration.md page)
string(REPLACE "# Configuration\n" "# pgdiode.toml 5 \"\" \"pgdiode ${PROJECT_VERSION}\"\n
# NAME\n\npgdiode.toml - the configuration of a sender, receiver, mirror or site\n\n# DESCRIPTION\n" page "${page}")
file(READ ${SOURCE}/docs/site-file.md site)
string(REGEX REPLACE "^.*(\n## At the top.*)\n## Services.*(\n### A balancer.*)\n## Ports.*" "\\1\\2" site "${site}")
string(APPEND page "\n# THE SITE FILE\n\nsite-file.md in the manual says how it places services on machines.\n${site}")
# Its tables are wider than a terminal, so each row becomes an entry of a list.
set(cell " *([^|\n]*[^|\n ]) \\|")
string(REGEX REPLACE "\\| Key \\|[^\n]*\n[-|]+\n" "" page "${page}")
string(REGEX REPLACE "\\|${cell}${cell}${cell} *([^|\n]*)\\|" "| \\1 | \\2; \\3 | \\4|" page "${page}")
string(REGEX REPLACE "\\|${cell}${cell}( \\|)?([^|\n]*)\\|" "\\1 (\\2)\n:\\4\n" page "${page}")
string(REPLACE "\n## Every node" "\nEach key is followed by its default, and any range.\n\n## Every node" page "${page}")
write_page(pgdiode.toml.5 "${page}")
