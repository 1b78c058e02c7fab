# Which blobs a directory may delete, and one repair path

## Deletion

Replicas and backups deleted whatever their record did not reference. That is wrong whenever the record is absent or is not the files' own.
`cluster backup` deleted 18 of 19 blobs of a backup whose `record.json` had not been copied yet. A replica deleted parts of a copy into its directory, and
four fixes had added timers that guessed whether a copy was in progress. A paused copy and an abandoned one leave the same files, so every timer loses some copy.

**Ownership is now recorded instead of inferred.** `OwnedBlobStore` may delete a file that it wrote, or that the directory's record has referenced.

| Option | Result |
|---|---|
| Delete only what the record has released | Every crash between a blob's write and its record leaks it for good, a key holder's seeds too. [Built earlier](bugs/new-undetected-copy-loses-blobs.md) |
| A list of owned digests in one file | Not built. It needs one more `fsync` per blob, and a copy of the directory brings the list along |
| A hard link per blob | Not built. `cp -a` keeps links, and an overwrite in place is invisible |
| **An empty marker per file, named after its modification time, size and inode** | No `fsync`, and it matches no copy. It doubles the number of inodes |

- The status change time would also detect `cp -p` of a file over itself, but `chown -R` and hard-link backups change it, and every blob would then leak.
- A marker is created before its blob's rename, whose directory `fsync` commits both on a journalling file system. Elsewhere a power loss can leak a blob, never delete one.
- A replica adopts the files that its record references, which covers upgrades and moved directories. An orphan of release 0.4.0 has no marker, and stays.
- My first plan kept the markers in a backup too. That reproduces the reported bug, because they outlive a `record.json` that is moved away. A finished backup has none.
- Cost: a blob that is touched while its replica runs is kept after its release, with a warning. An overwrite in place looks the same.
- A blob that both histories share can still be deleted if the copy skips it, or the replica restarts and adopts it. The copy's source is intact, and peers repair it.

This removed the copy detection, the wait for a copy's end, the periodic listing of all blobs, and every use of the wall clock.

## Repair

A damaged file was renamed into a quarantine, which had two slots per blob and a fallback for a failed rename. A damaged inode cannot be renamed at all, and
its `stat` ended the start. Now the file stays in place and counts as missing, in memory. Only a verified copy replaces it, so the last intact copy is never lost.
If even that rename fails with an I/O error, the copy takes a second name.

The quarantine also protected an unreadable file from an operator who copies a truncated one over it. That now overwrites it, like any other file.
