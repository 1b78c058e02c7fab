"""The count of chats with a reply, of which the operator of a private job sees whether it is 0."""

import threading

from fedlap.training.chats.files import ChatFile

# The time to index this much is negligible in a load.
_MAX_LOAD_SIZE_BYTES = 4096


class ReplyCounter:
    """A save in place makes a file appear empty, so the count becomes 0 only once no save can explain it."""

    def __init__(self, chat_file: ChatFile) -> None:
        self._chat_file = chat_file
        self._count = chat_file.count_replied_chats() or 1  # The first index may be that of a partial file.

    def estimate_count(self) -> int:
        """Neither wait nor index a large file, because the operator sees the duration. 0 is never a guess."""
        chat_file = self._chat_file
        if chat_file.measure_unindexed_bytes() > _MAX_LOAD_SIZE_BYTES:
            self._count = self._count or 1
        elif not self._refresh_count() and not chat_file.save_monitor.is_recently_changed():
            self._count = 0
        return self._count

    def count_chats(self, interrupt_event: threading.Event) -> int:
        """Before the count falls to 0, wait for a save in place. `interrupt_event` keeps the old count."""
        self._chat_file.save_monitor.wait_for_content(
            lambda: self._refresh_count() or not self._count or interrupt_event.is_set()
        )
        if not (self._chat_file.count_replied_chats() or interrupt_event.is_set()):
            self._count = 0
        return self._count

    def _refresh_count(self) -> bool:
        """Return whether the file has a reply. Only then is the count replaced."""
        self._chat_file.refresh_index()
        count = self._chat_file.count_replied_chats()
        self._count = count or self._count
        return count > 0
