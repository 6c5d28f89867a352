// The twin of JavaApplication.java on kafkajs.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const PARTITIONS = [0, 1, 2, 3, 4, 5]
const PAUSE_MS = 20
const [name, bootstrap] = process.argv.slice(2)
const kafka = new Kafka({ brokers: bootstrap.split('=')[1].split(','), logLevel: logLevel.NOTHING })

/** @param {unknown[]} words */
function say (...words) {
  console.log([Date.now(), ...words].join(' ').replace(/\n/g, ' '))
}

/**
 * @param {number} number
 * @param {number[]} partitions
 */
function messages (number, partitions) {
  return partitions.map(partition => ({ partition, value: String(number) }))
}

async function produce () {
  const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1 })
  await producer.connect()
  for (let number = 0; ; number++) {
    for (const at of await producer.send({ topic: `${name}-events`, messages: messages(number, PARTITIONS) })) {
      say('sent', at.topicName, at.partition, at.baseOffset, number)
    }
    await sleep(PAUSE_MS)
  }
}

async function transactor () {
  const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1, transactionalId: name })
  await producer.connect()
  return producer
}

async function transact () {
  let producer = await transactor()
  for (let number = 0; ; number++) {
    const transaction = await producer.transaction()
    try {
      for (const half of [PARTITIONS.slice(0, 3), PARTITIONS.slice(3)]) {
        await transaction.send({ topic: `${name}-transfers`, messages: messages(number, half) })
        await sleep(PAUSE_MS)
      }
    } catch (failure) {
      await transaction.abort()
      say('aborted', number, failure)
      continue
    }
    try {
      await transaction.commit()
      say('committed', number)
    } catch (failure) {
      // The library cannot abort once it has tried to commit.
      say('unknown', number, failure)
      await producer.disconnect()
      producer = await transactor()
    }
  }
}

async function consume () {
  const consumer = kafka.consumer({ groupId: name })
  consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || say('failed', 'consumer', payload.error))
  await consumer.connect()
  await consumer.subscribe({ topics: [`${name}-events`, `${name}-transfers`], fromBeginning: true })
  await consumer.run({
    eachMessage: async ({ topic, partition, message }) => say('read', topic, partition, message.offset, message.value)
  })
}

for (const role of [produce, transact, consume]) {
  role().catch(failure => say('failed', role.name, failure))
}
process.stdin.on('end', () => process.exit(0)).resume()
