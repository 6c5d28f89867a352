"""As groups/namesakes_without_epochs.py, but the members first reach the new writer 20 s after the failover."""

from epochless import resume_after_a_loss
from lib import main

main(lambda: resume_after_a_loss("shared", late_s=20), known="members did not resume at new0", race=True)
