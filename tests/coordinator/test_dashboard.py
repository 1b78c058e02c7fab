"""The dashboard in a Chromium that verifies certificates."""

import contextlib
import dataclasses
import math
import os
import signal
import tempfile
from importlib import metadata
from pathlib import Path

import pytest
from playwright.async_api import Error as BrowserError
from playwright.async_api import async_playwright, expect

from fedlap.client.trainer import ModelLoadError
from fedlap.operations import evaluate_on_clients
from fedlap.operations.cluster.diagnosis import diagnose_cluster
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.budget_messages import RemainingBudget
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.privacy import PrivacyPolicy
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase, wait_for_status
from tests.coordinator.test_evaluation_jobs import run_command, run_fleet
from tests.coordinator.test_reported_losses import ScriptedTrainer
from tests.coordinator.test_service import DivergingTrainer
from tests.support.cluster import run_cluster
from tests.support.pages import CHROMIUM_OPTIONS, LAYOUT_CHECK_SCRIPT, create_trusting_environment
from tests.support.trainer import TinyTrainer, submit_tiny_job

JOB_NAME = "<img src=x onerror=alert(1)>" + "x" * 100


@contextlib.asynccontextmanager
async def open_dashboard(profile, origin):
    """Yield the page. Afterwards assert that no script failed, and that it contacted only coordinators."""
    requested_urls, script_errors = [], []
    async with async_playwright() as playwright, contextlib.AsyncExitStack() as stack:
        home_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        environment = create_trusting_environment(home_directory, profile.ca_certificate)
        browser = await playwright.chromium.launch(**CHROMIUM_OPTIONS, env=environment)
        page = await browser.new_page()
        page.on("request", lambda request: requested_urls.append(request.url))
        page.on("pageerror", lambda error: script_errors.append(error))
        expect.set_options(timeout=60_000)
        await page.goto(origin + "/dashboard")
        yield page
        await browser.close()
    assert not script_errors
    assert all(url.startswith(profile.coordinator_urls) for url in requested_urls)


async def sign_in(page, text):
    await page.fill("#token", text)
    await page.press("#token", "Enter")


async def test_sign_in_accepts_a_quoted_viewer_token_and_explains_every_refusal(tmp_path):
    async with run_servers(tmp_path) as operator:
        await operator.list_jobs()
        profile = create_access_profile(tmp_path, "viewer", "alice")
        async with open_dashboard(profile, profile.coordinator_urls[0]) as page:
            for text, expected_error in [
                ("“пароль”", "That is not a token"),
                (create_access_profile(tmp_path, "device", "phone").token, "needs role viewer"),
            ]:
                await sign_in(page, text)
                await expect(page.locator("#sign-in-error")).to_contain_text(expected_error)
                await expect(page.locator("main")).to_be_hidden()

            for template in ('"{}"', "“{}”", 'token = "{}"'):
                await sign_in(page, template.format(profile.token))
                await expect(page.get_by_text("No job has been submitted")).to_be_visible()
                await page.click("#sign-out")
                await expect(page.locator("#nodes tr")).to_have_count(0)
                await page.reload()
                await expect(page.locator("#sign-in")).to_be_visible()

            await sign_in(page, profile.token)
            await expect(page.locator("#cluster")).to_contain_text("No problems")
            await operator.add_revocation("subject:alice")
            await expect(page.locator("#sign-in-error")).to_contain_text("revoked")
            assert await page.evaluate("sessionStorage.length") == 0


async def test_the_selected_job_stays_while_other_jobs_come_and_go(tmp_path):
    spec = JobSpec(name=JOB_NAME, rounds=8, clients_per_round=3, local_steps=4)
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", spec, "first")
        profile = create_access_profile(tmp_path, "viewer", "alice")
        async with open_dashboard(profile, profile.coordinator_urls[0]) as page:
            await sign_in(page, profile.token)
            await expect(page.locator("#job-title")).to_contain_text(JOB_NAME)
            await page.focus("#job-picker")
            await submit_tiny_job(operator, tmp_path / "model", spec, "second")
            await operator.control_job("second", "cancel")
            async with run_clients(tmp_path, [TinyTrainer(step_seconds=0.01) for _ in range(3)]):
                await wait_for_phase(operator, "first", "finished")

            await expect(page.locator("#job-picker option")).to_contain_text(["(finished)", "(cancelled)"])
            await expect(page.locator("#progress-answer")).to_contain_text("8 / 8 roundsStarted")
            await expect(page.locator("#privacy-answer")).to_contain_text("Masked updates, in sums of")
            await expect(page.locator("img")).to_have_count(0)
            for width in (1200, 390):
                await page.set_viewport_size({"width": width, "height": 800})
                await expect(page.locator("svg")).to_have_count(6)
                assert await page.evaluate(LAYOUT_CHECK_SCRIPT) == []
                await expect(page.locator("#timeline-chart")).to_contain_text("round 8")
                await expect(page.locator("#timeline tr")).to_have_count(7)
                funnel = page.locator("figure:has(#funnel)")
                assert await funnel.evaluate("element => element.scrollWidth <= element.clientWidth")

            await page.select_option("#job-picker", "second")
            await page.reload()
            await expect(page.locator("#end-answer")).to_contain_text("Cancelled")
            await page.evaluate("location.hash = 'job=expired'")
            await expect(page.locator("#job-notice")).to_contain_text("No job has the id expired")
            await expect(page.locator("#job")).to_be_hidden()


async def test_the_axis_of_a_chart_follows_the_latest_version_without_a_new_point(tmp_path):
    raise_version_script = """() => {
        const readJson = Response.prototype.json;
        const raiseVersion = (key, value) => (value?.charts ? { ...value, latest_version: 400 } : value);
        Response.prototype.json = async function () {
            return JSON.parse(JSON.stringify(await readJson.call(this)), raiseVersion);
        };
    }"""
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(
            operator, tmp_path / "model", JobSpec(rounds=4, clients_per_round=3, local_steps=4)
        )
        async with run_clients(tmp_path, [TinyTrainer(step_seconds=0.01) for _ in range(3)]):
            await wait_for_phase(operator, "tiny", "finished")
        profile = create_access_profile(tmp_path, "viewer", "alice")
        async with open_dashboard(profile, profile.coordinator_urls[0]) as page:
            await sign_in(page, profile.token)
            await expect(page.locator("#updates-chart svg")).to_be_visible()
            await page.evaluate(raise_version_script)
            await expect(page.locator("#updates-chart svg")).to_contain_text("400")


async def test_a_diverged_job_is_never_shown_as_improving_and_names_the_queue_that_it_blocks(tmp_path):
    spec = JobSpec(rounds=100, clients_per_round=3, local_steps=4)
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", spec, "first")
        await submit_tiny_job(operator, tmp_path / "model", spec, "second", after_job_id="first")
        async with run_clients(tmp_path, [DivergingTrainer(step_seconds=0.005) for _ in range(3)]):
            await wait_for_phase(operator, "first", "paused")
        assert (await operator.get_job("second")).reason == "it starts after job first, which is paused"
        profile = create_access_profile(tmp_path, "viewer", "alice")
        async with open_dashboard(profile, profile.coordinator_urls[0]) as page:
            await sign_in(page, profile.token)
            await expect(page.locator("#cluster.warning")).to_contain_text(
                "Job first is paused (diverged), and blocks 1 queued job."
            )
            await expect(page.locator("#quality-answer .warning")).to_have_text("No, diverged")

            await operator.control_job("first", "cancel")
            await expect(page.locator("#job-title .badge.warning")).to_have_text("cancelled")
            await expect(page.locator("#quality-answer .warning")).to_have_text("No, diverged")
            submitter = (await operator.get_job("first")).submitter
            await expect(page.locator("#reason")).to_contain_text(
                f"cancelled by {submitter} after the held-out loss rose"
            )


async def test_a_late_rise_is_no_improvement_and_the_noise_of_the_losses_is_named(tmp_path):
    settings = {"clients_per_round": 2, "local_steps": 4, "update_rms": 0.01}
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=13, **settings), "exact")
        await submit_tiny_job(
            operator, tmp_path / "model", JobSpec(rounds=3, privacy_epsilon=8, **settings), "noisy"
        )
        trainers = [ScriptedTrainer(lambda count: 2.0, 0.01, first_step_round=10) for _ in range(2)]
        async with run_clients(tmp_path, trainers):
            await wait_for_phase(operator, "noisy", "finished")
        profile = create_access_profile(tmp_path, "viewer", "alice")
        async with open_dashboard(profile, profile.coordinator_urls[0]) as page:
            await sign_in(page, profile.token)
            await page.select_option("#job-picker", "exact")
            await expect(page.locator("#quality-answer .warning")).to_have_text("No, diverged")
            await expect(page.locator("#gain-chart .legend")).to_contain_text("over version 0")
            await expect(page.locator("#loss-note")).to_be_empty()
            await page.select_option("#job-picker", "noisy")
            await expect(page.locator("#quality-answer")).to_contain_text("to outweigh the privacy noise")


async def test_a_job_whose_clients_leave_after_its_first_round_is_overdue(tmp_path):
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(
            operator, tmp_path / "model", JobSpec(rounds=1000, clients_per_round=3, local_steps=4)
        )
        async with run_clients(tmp_path, [TinyTrainer(step_seconds=0.25) for _ in range(3)]):
            await wait_for_status(operator, "tiny", lambda status: status.latest_version)
        profile = create_access_profile(tmp_path, "viewer", "alice")
        async with open_dashboard(profile, profile.coordinator_urls[0]) as page:
            await sign_in(page, profile.token)
            await expect(page.locator("#cluster")).to_contain_text("Job tiny is overdue")
            await expect(page.locator("#job-title .warning")).to_have_text("running")
            await expect(page.locator("#end-answer")).to_contain_text("No commit for")


class UnloadableTrainer(TinyTrainer):
    def load_model(self, *arguments):
        raise ModelLoadError(JOB_NAME)


async def expect_funnel(page):
    await expect(page.locator("#funnel th")).to_have_text(["", "(all)", metadata.version("fedlap"), ""])
    await expect(page.locator("#funnel .warning")).to_contain_text([f"cannot load the model1: {JOB_NAME}"])
    await expect(page.locator("#funnel .stage td:nth-child(2)")).to_have_text(["5", "5", "5", "4", "4", "4"])


async def test_the_page_follows_a_failover_and_never_shows_old_data_as_live(tmp_path):
    trainers = [*(TinyTrainer(step_seconds=0.1) for _ in range(4)), UnloadableTrainer()]
    async with run_cluster(tmp_path, 3, 2) as cluster, run_clients(tmp_path, trainers):
        operator, profile = cluster.operator, cluster.create_profile("viewer", "alice")
        spec = JobSpec(rounds=10_000, clients_per_round=4, local_steps=4)
        await submit_tiny_job(operator, tmp_path / "model", spec)
        urls = {f"coordinator-{number}": url for number, url in enumerate(profile.coordinator_urls, 1)}
        first_leader_id = await cluster.find_leader_id()

        async with open_dashboard(profile, urls[first_leader_id]) as page:
            banner, notice = page.locator("#cluster"), page.locator("#job-notice")
            await sign_in(page, profile.token)
            await expect(banner).to_have_text(f"No problems. Leader: {first_leader_id}")
            await expect_funnel(page)

            # The page's own origin fails.
            cluster.kill_node(first_leader_id)
            cluster.kill_node("aggregator-2")
            version = (await operator.get_job("tiny")).latest_version
            await page.wait_for_function(f"() => document.querySelector('progress').value > {version + 1}")
            await expect(notice).to_be_hidden()
            await expect_funnel(page)
            for node_id in (first_leader_id, "aggregator-2"):
                await expect(page.locator("#nodes tr", has_text=node_id)).to_contain_text("unreachable")

            cluster.kill_node("key-holder-1")
            await expect(banner).to_contain_text("Masked jobs are halted")
            assert await page.locator("#job-title .badge").inner_text() == "halted"
            await expect(page.locator("#job-picker")).to_have_text("tiny (halted)")
            assert (await page.locator("#end-answer").inner_text()).startswith("Unknown")

            # The leader loses its majority.
            leader_id = await cluster.find_leader_id()
            (follower_id,) = urls.keys() - {first_leader_id, leader_id}
            os.killpg(cluster.processes[follower_id].pid, signal.SIGSTOP)
            await expect(banner).to_contain_text("Jobs are halted")
            for problem in diagnose_cluster(await operator.get_node_statuses()).problems:
                await expect(banner).to_contain_text(problem.fix.replace("`", ""))
            await expect(notice).to_contain_text("Not live")
            await expect(page.locator("#end-answer")).to_contain_text("Unknown")
            await expect(page.locator("#nodes .failed")).to_have_count(2)

            # The last coordinator accepts connections and sends no reply.
            os.killpg(cluster.processes[leader_id].pid, signal.SIGSTOP)
            await expect(banner).to_contain_text("No coordinator answers")
            await expect(page.locator(".badge.good")).to_have_count(0)

            for node_id in (leader_id, follower_id):
                os.killpg(cluster.processes[node_id].pid, signal.SIGCONT)
            await expect(notice).to_be_hidden()


async def open_untrusted_page(page, url):
    """Confirm Chromium's certificate warning, as a user does."""
    with pytest.raises(BrowserError, match="ERR_CERT_AUTHORITY_INVALID"):
        await page.goto(url)
    await page.click("#details-button")
    await page.click("#proceed-link")
    await page.wait_for_selector("#token", state="attached")


async def test_a_browser_that_does_not_trust_the_authority_follows_a_failover_after_the_named_step(tmp_path):
    async with run_cluster(tmp_path, 3, 1) as cluster, async_playwright() as playwright:
        profile = cluster.create_profile("viewer", "alice")
        urls = {f"coordinator-{number}": url for number, url in enumerate(profile.coordinator_urls, 1)}
        first_leader_id = await cluster.find_leader_id()
        browser = await playwright.chromium.launch(**CHROMIUM_OPTIONS)
        context = await browser.new_context()
        page = await context.new_page()
        expect.set_options(timeout=60_000)
        banner = page.locator("#cluster")
        await open_untrusted_page(page, urls[first_leader_id] + "/dashboard")
        await sign_in(page, profile.token)
        await expect(banner).to_contain_text("No problems")

        cluster.kill_node(first_leader_id)
        leader_id = await cluster.find_leader_id()
        await expect(banner).to_contain_text("No coordinator answers this browser")
        await expect(banner).to_contain_text("only after you have opened it once")
        await expect(page.locator(".badge.good")).to_have_count(0)

        link_url = await banner.get_by_role("link", name=leader_id).get_attribute("href")
        await open_untrusted_page(await context.new_page(), link_url)
        await expect(page.locator("#nodes tr", has_text=first_leader_id)).to_contain_text("unreachable")
        await expect(banner).not_to_contain_text("No coordinator answers")
        await browser.close()


class ReportingTrainer(TinyTrainer):
    """Reports constant losses, the held-out one only until it has trained `max_round_count` rounds."""

    def __init__(self, held_out_loss, max_round_count=math.inf):
        super().__init__(step_seconds=0.001)
        self._held_out_loss, self._remaining_count = held_out_loss, max_round_count

    def finish_round(self):
        self._remaining_count -= 1
        return dataclasses.replace(super().finish_round(), train_loss=2.0)

    def evaluate_held_out(self):
        return self._held_out_loss if self._remaining_count > 0 else None


async def test_a_member_that_stops_reporting_a_high_held_out_loss_is_no_improvement(tmp_path):
    spec = JobSpec(rounds=30, clients_per_round=3, min_updates=3, local_steps=100)
    trainers = [ReportingTrainer(2.0), ReportingTrainer(2.0), ReportingTrainer(5.0, max_round_count=6)]
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", spec)
        async with run_clients(tmp_path, trainers):
            await wait_for_phase(operator, "tiny", "finished")
        profile = create_access_profile(tmp_path, "viewer", "alice")
        async with open_dashboard(profile, profile.coordinator_urls[0]) as page:
            await sign_in(page, profile.token)
            answer = page.locator("#quality-answer")
            await expect(answer).to_contain_text("No clear change")
            await expect(answer).to_contain_text("Version 28 gains +0.000")


async def test_the_page_and_the_command_show_budgets_eligibility_and_an_evaluation(tmp_path):
    class PeriodTrainer(TinyTrainer):
        def select_periods(self, periods):
            pass

    policy = PrivacyPolicy(min_sum_size=2, budget_period="month")
    fields = {"periods": ("2025-02",), "privacy_epsilon": 4.0, "eligibility": {"locale": "de"}, "priority": 2}
    spec = JobSpec(rounds=3, clients_per_round=2, local_steps=4, **fields)
    async with run_fleet(tmp_path, ["de", "de", "fr"], spec, PeriodTrainer, policy=policy) as operator:
        (evaluation,) = await evaluate_on_clients(operator, "first@0", "first", eligibility={"locale": "de"})
        used, unused = (await operator.get_budgets()).remaining
        assert unused == RemainingBudget("undated", 0, 8.0, 8.0)
        assert (used.period, used.charged_count) == ("2025-02", 2) and 6 < used.min_epsilon < 7.5
        output = (await run_command(tmp_path, "budget", "show", "2025-02")).stdout
        assert "epsilon 8 for the chats of each month" in output and f"{used.min_epsilon:.2f}" in output
        with pytest.raises(InvalidInputError, match="the month 2025-13 does not exist"):
            await operator.get_budgets(["2025-13"])

        profile = create_access_profile(tmp_path, "viewer", "alice")
        async with open_dashboard(profile, profile.coordinator_urls[0]) as page:
            await sign_in(page, profile.token)
            await expect(page.locator("#budgets td:last-child")).to_have_text(
                [f"{used.min_epsilon:.2f}", "8.00"]
            )
            await expect(page.locator("#job-title")).to_contain_text(evaluation.job_id)
            await expect(page.locator("#charts")).to_be_hidden()
            await page.select_option("#job-picker", "first")
            await expect(page.locator("#settings")).to_have_text('Eligibility: locale = "de". Priority: 2.')
            await expect(page.locator("svg").first).to_be_visible()
            await page.select_option("#funnel-attribute", "locale")
            cells = page.locator("#funnel tr", has_text="ineligible").locator("td")
            await expect(cells).to_contain_text(["ineligible", "1", "0", "1", 'not locale = "de"'])
