"""An equality on the first field of a compound shard key with a sort on the second is sorted in
memory, and fails above 100 MiB.

GridFS reads a file with find({files_id}).sort({n: 1}). Its chunks are sharded by {files_id: 1, n:
1}, and listIndexes shows that index.
Expected (MongoDB 7.0): a file of 110 MiB that was uploaded can be downloaded.
Got: code 292, "Sort exceeded memory limit ...; add an index or a limit". createIndexes of
{files_id: 1, n: 1} changes nothing.
--control leaves the collection unsharded.
"""

import os

import gridfs
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def check_download():
    # Without a quota for temporary files, a sort in the router fails.
    with Cluster(shard_count=2, router_count=1, max_spill_bytes=0) as cluster:
        client = cluster.connect()
        if not IS_CONTROL:
            client.admin.command("shardCollection", "files.fs.chunks", key={"files_id": 1, "n": 1})
        bucket = gridfs.GridFSBucket(client.files)
        content = os.urandom(1 << 20) * 110
        file_id = bucket.upload_from_stream("scans.tar", content)
        print("indexes:", [index["name"] for index in client.files.fs.chunks.list_indexes()])
        try:
            is_equal = bucket.open_download_stream(file_id).read() == content
        except OperationFailure as error:
            return f"the download failed with code {error.code}: {error.details['errmsg']}"
        return None if is_equal else "the downloaded content differs"


run_case(check_download)
