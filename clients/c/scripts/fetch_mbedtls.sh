#!/usr/bin/env bash
# Usage: fetch_mbedtls.sh OUTPUT_DIRECTORY
# Unpacks the source package of this Debian release's Mbed TLS, without root. apt verifies its signature.
set -euo pipefail

output_directory=$(realpath -m "${1:?usage: fetch_mbedtls.sh OUTPUT_DIRECTORY}")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

download_source() {
    mkdir -p lists/partial cache sources
    # The distribution's own repositories, as sources of source packages.
    for file in /etc/apt/sources.list /etc/apt/sources.list.d/{debian,ubuntu}.sources; do
        [[ ! -f $file ]] || sed -E 's/^(Types: )?deb( deb-src$|$| )/\1deb-src /' "$file" >"sources/${file##*/}"
    done
    apt_get=(apt-get -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache"
        -o Dir::Etc::SourceList=/dev/null -o "Dir::Etc::SourceParts=$PWD/sources")
    "${apt_get[@]}" update && "${apt_get[@]}" source mbedtls
}

if ! download_source >log 2>&1; then
    cat log >&2
    echo "error: apt-get cannot fetch Mbed TLS; set MBEDTLS_SOURCE_DIR to a copy of its source" >&2
    exit 1
fi
mkdir -p "$(dirname "$output_directory")"
mv mbedtls-*/ "$output_directory"
echo "Unpacked $(echo mbedtls_*.dsc) in $output_directory"
