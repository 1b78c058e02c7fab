package fedlap

import java.time.Instant
import org.json.JSONArray
import org.json.JSONObject

/** The chats at one time. The client's own threads call it, and it may block. */
interface ChatSnapshot {
    val chatCount: Int

    /** Returns the result of [encodeChat], or null if the chat has been deleted. */
    fun readChat(index: Int): String?
}

enum class Role(internal val jsonName: String) { SYSTEM("system"), USER("user"), ASSISTANT("assistant") }

/** A reply without [isTarget] is only context. */
class Message(val role: Role, val content: String, val isTarget: Boolean = true)

/** [createdAt] decides the chat's budget period, so it must never change. */
fun encodeChat(messages: List<Message>, createdAt: Instant?): String {
    val items = messages.map {
        JSONObject().put("role", it.role.jsonName).put("content", it.content)
            .put("weight", if (it.isTarget) 1 else 0)
    }
    return JSONObject().put("messages", JSONArray(items)).putOpt("created_at", createdAt?.epochSecond).toString()
}
